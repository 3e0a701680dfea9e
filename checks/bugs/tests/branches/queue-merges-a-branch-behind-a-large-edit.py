"""One branch adds 9 MB of rows to `src/data.csv`, in three lands. The next changes that file's first line, and a third adds
another file. All are approved, and pass together.
Wrong: the queue sends the second branch's part before a part of the first that it builds on. That is never confirmed, and each
round does the same, so no branch is ever merged. Right: all three are merged.
With CONTROL=1 the first branch adds 3 MB."""

# Known issue: When one queued branch adds 9 MB to a file and another edits that file, the queue never merges the batch. [crash or hang]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, ci = (c.client(name) for name in ("ada", "bob", "ci"))
ada.land(ogv.create("src/data.csv", numbers(20)), message="Start")
cli("protect", "src", "--test", "unit", "--tester", "ci")
rows = "".join(f"{n:060}\n" for n in range(50_000))
for name, lands, edit in [
    ("rows", 1 if CONTROL else 3, lambda file: file.append(rows)),
    ("header", 1, lambda file: file.replace("<0>", "header")),
    ("other", 1, lambda _: ogv.create("src/other", "line\n")),
]:
    ada.start_branch(name)
    for _ in range(lands):
        ada.on(name).land(edit(ada.on(name).read("src/data.csv")), message=name)
    cli("approve", name, who="bob")

options = "src", "--as", "unit", "--timeout", "5", "--key", ROOT / "ci.key", "--", "true"
spawn(OGV, "queue", *options, stdout=open(ROOT / "said", "w"), stderr=subprocess.STDOUT)
left = lambda: [branch["name"] for branch in cli("branch")["branches"]]
until(lambda: not left() or get(ROOT / "said").count("trying again") >= 4, 60, 0.5)
verdict(not left(), "still open:", left(), get(ROOT / "said")[-400:])
