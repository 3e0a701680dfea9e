"""An agent on a branch reads a file. Its `edit` meets an outage, and gets "unavailable (retryable)" with nothing sent.
Wrong: once the node is back, the same call is refused, as if the file had not been read. Right: it lands.
`CONTROL=1` has no outage."""

from desk import Mcp
from wires import *

confine()
repo = up()
repo.land(ogv.create("f", "old\n"), message="Add"), repo.start_branch("b")
relay = Relay()
mcp = Mcp("--url", relay.url, "--key", new_key("bot", "--agent"), "--branch", "b", "--timeout", "5")
until(lambda: "old" in mcp("read", path="f"), 60)
edit = lambda: mcp("edit", path="f", old="old", new="new", message="Edit")
if not CONTROL:
    relay.requests.clear()
    (first := edit()).startswith(("unavailable", "not_confirmed")) or unset(first)
    relay.drop()
answer = edit()
repo.latest()
verdict(repo.on("b").read("f").text == "new\n", answer)
