"""Bob's sound branch is approved first, and never changes. Cy works on another. During each of the queue's tests she lands one more
file there, and it is approved again.
Wrong: each round tests both, finds that hers has changed, and starts again with both. Twelve tests pass, and his is not merged.
Right: the queue merges a sound branch that is first in line, whatever happens to those behind it.
With CONTROL=1 Cy leaves her branch alone."""

from desk import *

ada = up()
bob, cy, _ = ogv.connect(key=new_key("bob")), ogv.connect(key=new_key("cy")), new_key("ci", "--agent")
cli("protect", "src", "--test", "unit", "--tester", "ci")


def add(who, branch, path):
    who.on(branch).land(ogv.create(path, "x\n"), message="Add")
    ada.approve(branch)


bob.start_branch("sound"), add(bob, "sound", "src/sound")
cy.start_branch("busy"), add(cy, "busy", "src/busy")
test = f"touch {SIGNALS}/began; until rm {SIGNALS}/go 2>&-; do sleep 0.05; done"
spawn(OGV, "--key", ROOT / "ci.key", "queue", "--as", "unit", ALLOW_SIGNALS, "--", "sh", "-c", test, stdout=subprocess.DEVNULL)
for count in range(12):
    need(until(lambda: (SIGNALS / "began").exists() or "src/sound" in tree(ada), 60), "no test began")
    "src/sound" in tree(ada) and verdict(True, "merged after", count, "tests")
    (SIGNALS / "began").unlink()
    CONTROL or add(cy, "busy", f"src/busy{count}")
    put(SIGNALS / "go", "")
verdict(False, "after 12 tests that passed, his branch is", ada.branch("sound").status)
