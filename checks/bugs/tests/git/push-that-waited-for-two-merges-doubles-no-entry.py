"""A push of an entry gets no answer, and waits in its clone. The same commit is merged from another clone, and then other work
under that name. The first clone then sends its push.
Wrong: that is merged too. Right: main has the entry once. CONTROL=1: the other work has another name."""

import wires
from pushing import *

ada = start({"NEWS": "old\n", ".ogvrules": "NEWS=all\n"})
relay = wires.Relay()
bob = Clone("bob", url=relay.url)
shutil.rmtree(ROOT / "home/nodes", ignore_errors=True)
bob.commit({"NEWS": f"old\nbob {os.urandom(20000).hex()}\n"})
# Only the request with the entry is so large.
relay.before_request = lambda data: len(data) > 8000 and relay.requests.clear()
bob.env["OGV_TIMEOUT"] = "5"
need("not confirmed" in bob.run("push", "origin", "HEAD:fix")[1], "the first push had an answer")
del bob.env["OGV_TIMEOUT"]
relay.before_request = lambda data: None
relay.drop()

other = Clone("other", who="bob")
other("pull", "-q", "--ff-only", str(bob.dir), "HEAD"), other.push("HEAD:fix")
cli("submit", "fix")
name = "another" if CONTROL else "fix"
ada.latest(), ada.start_branch(name), ada.on(name).land(ogv.create("more", "ada\n"), message="More")
cli("submit", name)
need(tree(ada)["NEWS"].count("bob") == 1, "the entry was not merged")

export(), bob.start_over(), bob.commit({"next": "bob\n"}), bob.push("HEAD:next")
run("submit", "fix")
count = tree(ada)["NEWS"].count("bob")
verdict(count == 1, f"main has the entry {count} times")
