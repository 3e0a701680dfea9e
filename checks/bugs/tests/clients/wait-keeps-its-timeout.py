"""Python's `wait(landed, timeout=0.2)` takes 5 s when the node is silent.

Input: a client with `timeout=1` has a held change. Its node stops answering.
Wrong: `TimeoutError` comes after about 5 s, as the last look has a fixed limit that ignores both timeouts.
What is right: it comes within its own timeout plus the client's.
"""

import time

import ogv
from wires import Relay, agent, up, verdict

admin, relay = up(), Relay()
admin.land(ogv.create("f", "x\n"), message="start")
ann = agent(admin, "ann", relay.url, timeout=1)
stale = ann.read("f")
admin.land(admin.read("f").write("first\n"), message="first")
landed = ann.land(stale.write("second\n"), message="second")
relay.answers.clear()
began = time.monotonic()
try:
    ann.wait(landed, timeout=0.2)
except TimeoutError:
    pass
took = time.monotonic() - began
verdict(took < 2.5, f"it took {took:.1f} s")
