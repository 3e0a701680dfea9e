"""Input: three nodes. One machine is gone for good, and one of the other two reboots with its disk intact. The admin
follows "One machine" in docs/operating.md.
Right: the restarted seat cannot know that its disk is current, so a change to several files and a vote both fail, retryably.
The vote's error names the way out. That works, and the change then lands."""

import socket

from clusterlab import *

c = Cluster()
c.fill({"a": "old\n", "b": "old\n"})
ada = c.client("ada", timeout=10)
c.kill("north-1", "west-1")
shutil.rmtree(c.data("north-1"))
clear_memory(c.data("west-1"))
c.start("west-1")
if not until(lambda: c.status().get("west-1", {}).get("health") == "recovering", 30):
    unset("west did not come back")
change = ada.sign(*(ada.read(path).write("new\n") for path in "ab"), message="two")
try:
    verdict(False, f"the change was taken on one sure disk: {ada.send(change)}")
except ogv.Error as error:
    if not error.retryable:
        verdict(False, error)
with socket.socket() as free:
    free.bind(("127.0.0.1", 0))
    address = f"127.0.0.1:{free.getsockname()[1]}"
export = run("bundle", "export", f"{ROOT}/backup", "--url", c.url(), "--timeout", "8")
vote = c.admin("replace", "north-1", address, "--timeout", "20")
if (export[0], vote[0]) != (75, 75) or "--force" not in str(vote):
    verdict(False, f"the export: {export}; the vote: {vote}")
status, answer = c.admin("replace", "north-1", address, "--force")
if status:
    verdict(False, answer)
ada = c.client("ada")
ada.latest()
landed = ada.land(*(ada.read(path).write("newer\n") for path in "ab"), message="two")
verdict(not landed.held and tree(ada) == {"a": "newer\n", "b": "newer\n"}, tree(ada))
