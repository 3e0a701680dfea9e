"""A node has a limit of 1 GiB on its data. A branch changes a line in each of 1,200 files of 95 KB: too much for one merge.
Right: it is merged, or else the refusal's hint works: each half is merged from a new branch."""

import lab
from stress import *

up(memory=1 << 30)
repo = ogv.connect(timeout=60)
body = "".join(f"{n:94}\n" for n in range(1000))
batches = [[f"{half}/{start + n}" for n in range(40)] for half in "ab" for start in range(0, 600, 40)]
for batch in batches:
    repo.land(*(ogv.create(path, f"2026\n{path}\n{body}") for path in batch), message="Add", each_file=True)


def edit(name, batches):
    repo.start_branch(name)
    on = repo.on(name)
    on.land(
        *(it.splice(0, 1, "2027\n") for batch in batches for it in on.read_many(batch)), message="Year"
    )


edit("year", batches)
status, said = lab.run("submit", "year")
if status:
    "in parts" in said["error"]["hint"] or verdict(False, said)
    for name, half in (("first", batches[:15]), ("second", batches[15:])):
        edit(name, half), repo.submit(name)
repo.latest()
verdict(all(repo.read(path).text.startswith("2027") for path in ("a/0", "b/599")), said)
