"""`ogv tag v1.1` gets no answer, and is not saved. Ada sees that she forgot the branch, and runs `ogv tag v1.1 --branch rel`.
Wrong: that succeeds and prints a token of `rel`, but the tag names main's tree, for good. Right: it names the branch's, or fails.
`CONTROL=1` leaves the first command out."""

from wires import *

confine()
repo = up()
repo.land(ogv.create("f", "released\n"), message="Add")
cli("tag", "v1"), cli("branch", "rel", "--from", "v1")
repo.land(repo.read("f").write("not released\n"), message="Go on")
if not CONTROL:
    relay = Relay()
    is_signed = lambda: any(it.is_file() for it in (ROOT / "home/repeatable").rglob("*"))
    relay.before_request = lambda _: is_signed() and relay.requests.clear()
    status, answer = run("tag", "v1.1", "--url", relay.url, "--timeout", "5")
    status == 75 and is_signed() or unset(answer)
status, answer = run("tag", "v1.1", "--branch", "rel")
text = None if status else cli("cat", "f", "--at", "v1.1")["text"]
verdict(text in (None, "released\n"), f"the tag has {text!r}", answer)
