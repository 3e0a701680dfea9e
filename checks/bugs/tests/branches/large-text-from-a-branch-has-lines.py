"""Ada adds a text file of 8 MB on a branch, and submits it. Then Bob and Cy each change one line of it on main, far apart, from the same version.
Wrong: the file came to main as a blob. It is one "line" that `grep` skips, Cy's edit is held, and blame gives all of it to Bob.
Right: text of up to 64 MiB is searched, merges and has line authors. `CONTROL=1` adds the file straight on main."""

# Known issue: An 8 MB text file added on a branch reaches main as a blob, so `grep` skips it and concurrent edits do not merge. [broken promise]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada = c.client("ada")
text = "".join(f"row {n} {'x' * 60}\n" for n in range(120_000))
CONTROL or ada.start_branch("b")
ada.on("main" if CONTROL else "b").land(ogv.create("table", text), message="Add")
CONTROL or ada.submit("b")
found = len(cli("grep", "-F", "row 777 ", check=False).get("matches", []))

copies = {name: c.clone(name) for name in ("bob", "cy")}
held = []
for (name, copy), row in zip(copies.items(), ("row 5 ", "row 100000 ")):
    put(f"{copy}/table", text.replace(row, f"{name} "))
    held.append(cli("land", "-m", "One row", cwd=copy)["held"])
ada.latest()
first = ada.blame("table", start=0, end=1)[0].author
verdict((found, held, first) == (1, [False, False], "ada"), f"grep found {found}; held: {held}; the first line is by {first}")
