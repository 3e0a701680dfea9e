"""Bob pushes a new file to a branch, and then one more commit. Eve, who has read only the first, renames the file.
Wrong: it ends at both paths. Right: at one. CONTROL=1 leaves out the second push."""

from pushing import *

ada = start({"README": "A shop\n"})
bob, here = Clone("bob"), {"cwd": ROOT / "copy"}
bob.commit({"0007_migration.sql": numbers(8)}), bob.push("HEAD:fix")
new_key("eve"), cli("clone", os.environ["OGV_URL"], "copy", "--branch", "fix", who="eve")
if not CONTROL:
    bob.commit({"test.py": "A test\n"}), bob.push("HEAD:fix")

cli("mv", "0007_migration.sql", "0008_migration.sql", **here)
status, said = run("land", "-m", "That number is taken", **here)
if status == 0 and said["held"]:
    status, said = run("decide", cli("conflicts", **here)["conflicts"][0]["id"], "--keep", said["op"], **here)
run("submit", "fix")
files = tree(ada.on("fix") if "fix" in open_branches() else ada)
copies = sorted(path for path, text in files.items() if text == numbers(8))
verdict(len(copies) == 1, "the file is at", copies, "and the branch is", cli("branch", "fix")["status"])
