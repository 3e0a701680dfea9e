"""On a branch, B swaps the first and the last of four like records. On main, C edits the third. B's edit is kept, and merged.
Wrong: C's edit is taken back, though B never touched that record, and the conflict showed C's line as unchanged context.
Only the result's `removed` tells. Right: it stays, or the decision is refused. `CONTROL=1`: B gives those two records new names."""

from story import *

B, C = start("BC")
records = lambda names: " ".join(f"[{it}] on=1 t=2 z=3" for it in names)
files(f=records("abcd"))
B.repo.latest(), B.repo.start_branch("work")
branch = B.repo.on("work")
work = branch.land(branch.read("f").write(lines(records("xbcy" if CONTROL else "dbca"))), message="Swap").op
C.put("f", text("f").replace("[c] on=1 t=2", "[c] on=1 t=C")), branch.latest()
results = [B.run("decide", it.id, "--keep", work, "--branch", "work") for it in branch.conflicts()]
any("error" in it for it in results) or (B.repo.latest(), B.repo.submit("work"))
verdict("t=C" in text("f"))
