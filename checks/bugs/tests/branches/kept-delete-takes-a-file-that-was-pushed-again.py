"""Bob pushes a new file to a branch, and then one more commit. Eve, who has read only the first, deletes the file.
Wrong: she is told that her delete has landed, and the file is merged into main. Right: it is gone, or she is told that it is not.
CONTROL=1 leaves out the second push."""

from pushing import *

ada = start({"README": "A shop\n"})
bob, here = Clone("bob"), {"cwd": ROOT / "copy"}
bob.commit({"debug.cfg": numbers(8), "fix.py": "A fix\n"}), bob.push("HEAD:fix")
new_key("eve"), cli("clone", os.environ["OGV_URL"], "copy", "--branch", "fix", who="eve")
if not CONTROL:
    bob.commit({"test.py": "A test\n"}), bob.push("HEAD:fix")

(ROOT / "copy/debug.cfg").unlink()
status, said = run("land", "-m", "That must not reach main", **here)
if status == 0 and said["held"]:
    status, said = run("decide", cli("conflicts", **here)["conflicts"][0]["id"], "--keep", said["op"], **here)
if status or said["held"] or not said["saved"]:
    verdict(True, "Eve is told that her delete is not in:", said)
run("submit", "fix")
files = sorted(tree(ada.on("fix") if "fix" in open_branches() else ada))
verdict("debug.cfg" not in files, "Eve is told that her delete has landed, and the tree has", files)
