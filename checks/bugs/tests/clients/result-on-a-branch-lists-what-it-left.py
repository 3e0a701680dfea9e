"""Ann and Bob share a branch. After Ann has read `app.py`, Bob adds another call of `old` to it, and moves `src` to `lib`.
Ann replaces `old` with `every=True`. Then she creates `src/new.py`.

Wrong: both results have an empty `left`, though Bob's call still has the old name, and her file is at `lib/new.py`.
Right: `left` has "places that `every=True` missed because they landed after the read, or a new file that followed its moved directory".
CONTROL=1: they work on main.
"""

# Known issue: On a branch, a result's `left` omits matches that `every=True` missed and new files that followed a moved directory. [wrong answer]

from desk import *

repo = up()
create(repo, {"app.py": "old()\n" + numbers(3), "src/a.py": "a\n"})
repo.start_branch("b")
ann, bob = (agent(repo, name).on("main" if CONTROL else "b") for name in ("ann", "bob"))

file = ann.read("app.py")
bob.land(bob.read("app.py").append("old()\n"), ogv.move_directory("src", "lib"), message="Meanwhile")
renamed = ann.land(file.replace("old", "new", every=True), message="Rename")
created = ann.land(ogv.create("src/new.py", "n\n"), message="Add")
now = tree(ann)
verdict(
    ("old" not in now["app.py"] or renamed.left) and ("src/new.py" in now or created.left or created.held),
    now,
    "left:",
    renamed.left,
    created.left,
)
