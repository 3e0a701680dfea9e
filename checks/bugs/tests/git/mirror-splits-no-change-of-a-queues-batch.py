"""Bob renames a function in `lib.py` and `app.py`, in one change. Cy's branch adds more lines to `app.py`. A queue merges both at once.
Wrong: one commit of the mirror has the rename in only one of the files, so the queue's own test fails there.
Right: each commit has all of Bob's change or none. With CONTROL=1 the queue merges one branch at a time.
"""

from desk import *

ada = up()
create(ada, {"lib.py": "def old(): pass\n", "app.py": "from lib import old\n" + "#\n" * 9})
new_key("ci", "--agent")
cli("protect", "lib.py", "app.py", "--test", "unit", "--tester", "ci")
bob, cy = agent(ada, "bob"), agent(ada, "cy")
queue = lambda: cli("queue", "--as", "unit", "--once", "--", sys.executable, "-B", "app.py", who="ci")
spawn(OGV, "git", "export", ROOT / "m.git", "--follow", stdout=subprocess.PIPE).stdout.readline()

bob.start_branch("rename")
work = bob.on("rename")
work.land(*(work.read(path).replace("old", "new") for path in ("lib.py", "app.py")), message="Rename")
cli("approve", "rename")
CONTROL and queue()
cy.latest(), cy.start_branch("notes")
work = cy.on("notes")
work.land(work.read("app.py").append("# one\n# two\n# three\n"), message="Notes")
cli("approve", "notes")
need(len(queue()["merged"]) == (1 if CONTROL else 2), "the queue did not merge them")

files = tree(ada)
is_there = lambda: all(git("m.git", "show", f"ogv:{path}") == text.strip() for path, text in files.items())
need(until(is_there, 60), "the mirror lacks the merge")
halves = []
for commit in git("m.git", "rev-list", "ogv").split():
    renamed = git("m.git", "ls-tree", "--name-only", commit) and [
        "new" in git("m.git", "show", f"{commit}:{path}") for path in ("lib.py", "app.py")
    ]
    if len(set(renamed)) > 1:
        halves.append(git("m.git", "show", "--format=%an: %s", "--name-only", commit).split("\n"))
verdict(not halves, "commits with half of the rename:", halves)
