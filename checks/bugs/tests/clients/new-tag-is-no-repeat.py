"""`ogv tag v1 --at NEW` tags another cut, for good, because an earlier `ogv tag v1` was interrupted.

Input: `ogv tag v1 --at OLD` is interrupted before its request reaches the node, so there is no such tag. The user runs `ogv tag v1 --at NEW`.
Wrong: the status is 0, and v1 names OLD. A tag never moves.
What is right: v1 names NEW, or the command fails.
"""

import glob
import signal

import ogv
from wires import ROOT, Relay, end, start, until, up, verdict

admin, relay = up(), Relay()
old = admin.land(ogv.create("f", "broken\n"), message="start").token
new = admin.land(admin.read("f").write("fixed\n"), message="fix").token


def kept():
    return glob.glob(f"{ROOT}/home/repeatable/*/unconfirmed/*/*")


relay.before_request = lambda _: kept() and relay.requests.clear()
first = start("tag", "v1", "--at", old, "--url", relay.url)
until(kept)
first.send_signal(signal.SIGINT)
first.wait()
assert admin.latest() and not admin.tags()
status, _, said = end(start("tag", "v1", "--at", new))
admin.latest()
text = admin.at("v1").read("f").text if admin.tags() else None
verdict(status != 0 or text == "fixed\n", f"status {status}, stderr {said!r}; at v1, f is {text!r}")
