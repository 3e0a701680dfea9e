"""A node may use 2 GiB. A branch has edited a line in each of 250 files of 1 MB. Bob signs an edit of another line of each.
Ada adds an unrelated file to the branch, and three seconds later he sends his edit.
Wrong: to see whether it displaces newer work, the node reads all the files at once, and refuses it for good as too large.
Right: it lands. CONTROL=1 leaves Ada's file out."""

from stress import *

up(memory=2 << 30)
repo = ogv.connect(timeout=100)
paths = [f"src/{n}" for n in range(250)]
body = "".join(f"{n} {'/' * 990}\n" for n in range(1000))
for path in paths:
    repo.land(ogv.create(path, f"{path}\n{body}"), message="Add")
repo.start_branch("b")
hers, his = repo.on("b"), agent(repo, "bob").on("b")
edits = lambda line: [his.read(it).splice(line, line + 1, "bob\n") for it in paths]
his.land(*edits(0), message="First").held and unset("the first edit was held")
signed = his.sign(*edits(500), message="Second")
CONTROL or hers.land(ogv.create("other", "ada\n"), message="Unrelated")
time.sleep(3)  # Work is late after two seconds.
try:
    verdict(not his.send(signed).held, "it was saved")
except ogv.Error as error:
    verdict(False, error.code, error)
