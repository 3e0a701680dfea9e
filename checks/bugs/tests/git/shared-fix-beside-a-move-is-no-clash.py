# Input: a fix is made both in ogv and in Git (a cherry-pick). In ogv that change also moves the next function down. Git is imported, and all is kept.
# Without the fix: a conflict, and then the fix's line twice. Right: the tree has the fix already, so nothing changes. CONTROL=1: no function is moved.
from single import *

serve()
repo = ogv.connect()
G = ROOT / "g"
pay, fixed = (
    "def pay():\n    a = 1\n    return None\n\n",
    "def pay():\n    a = 1\n    charge()\n    return None\n\n",
)
one, two, three = (
    "def one():\n    b = 1\n    check()\n    c = 2\n\n",
    "def two():\n    check()\n\n",
    "def three():\n    return None\n\n",
)
git(ROOT, "init", "-q", G)
put(G / "f.py", pay + one + two + three)
git(G, "add", ".")
git(G, "commit", "-qm", "Start")
cli("git", "import", G)
repo.latest()
repo.land(
    repo.read("f.py").write(fixed + (one + two + three if CONTROL else two + three + one)),
    message="Charge, and tidy",
)
want = repo.read("f.py").text
put(G / "f.py", fixed + one + two + three)
git(G, "commit", "-qam", "Charge")
cli("git", "import", G)
repo.latest()
held = repo.conflicts()
for it in held:
    repo.decide(it, keep_all=True)
verdict(repo.read("f.py").text == want, f"{len(held)} conflicts;", repr(repo.read("f.py").text))
