"""Input: one node. The request of `ogv submit fix` is lost, and it exits with 75. The author then undoes a bad work on
the branch, which no longer shows it, and submits.
Wrong: the second command sends the merge that the first had signed. Main gets the undone work.
Right: main gets the branch as it is, or the command is refused.
CONTROL=1: there is no first submit.
"""

from wires import *

admin = up()
admin.land(ogv.create("src/f", "old\n"), message="start")
admin.start_branch("fix")
admin.on("fix").land(ogv.create("good", "good\n"), message="good")
bad = admin.on("fix").land(ogv.create("bad", os.urandom(20000).hex() + "\n"), message="bad")
if not CONTROL:
    relay = Relay()
    # Only the merge is so large.
    relay.before_request = lambda data: len(data) > 8000 and relay.requests.clear()
    shutil.rmtree(ROOT / "home/nodes", ignore_errors=True)
    status, answer = run("submit", "fix", "--timeout", "8", "--url", relay.url)
    status == 75 or unset(f"the first submit gave {answer}")
cli("undo", bad.op, "--branch", "fix")
shown = [it["path"] for it in cli("branch", "fix")["files"]]
shown == ["good"] or unset(f"the branch has {shown}")
status, answer = run("submit", "fix")
admin.latest()
paths = [it.path for it in admin.ls()]
verdict("bad" not in paths, "main has", paths, "after", status, answer)
