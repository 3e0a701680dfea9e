"""Two processes send one signed change. It lands, and one of them gets the final error `invalid`.

Input: Ann signs a change to two files, and a worker sends it. The worker's last request is slow, so Ann sends the change too, as "it applies once".
Bob has changed one of its lines by then, so Ann's client sets out to void the claim. The worker's `Publish` gets there first.
Without the fix: Ann's `send` raises `invalid`, not retryable, although the change is saved and published.
What is right: both get the change's outcome. (A node that drives a claim already treats this refusal so.)
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import ogv
from wires import ROOT, Relay, agent, up, verdict

admin = up()
admin.land(ogv.create("a", "x\n"), ogv.create("b", "x\n"), message="start")
ann_relay, worker_relay = Relay(), Relay()
ann, bob = agent(admin, "ann", ann_relay.url), agent(admin, "bob")
worker = ogv.connect(worker_relay.url, key=f"{ROOT}/ann.key")
change = ann.sign(ann.read("a").write("ann\n"), ann.read("b").write("ann\n"), message="two files")


def stop_at(relay, number):
    """Holds back the request of that number. Pings are too short to count."""
    seen, stopped = [], threading.Event()

    def look(data):
        seen.extend([data] if len(data) > 80 else [])
        if len(seen) == number and not stopped.is_set():
            relay.requests.clear()
            stopped.set()

    relay.before_request = look
    return stopped


# The worker catches up, asks whether the claim is saved, saves it, and publishes it. Ann saves it, and voids it.
publishing, voiding, pool = stop_at(worker_relay, 4), stop_at(ann_relay, 2), ThreadPoolExecutor()
first = pool.submit(worker.send, ogv.Change(bytes(change)))
assert publishing.wait(20)
bob.land(bob.read("a").write("bob\n"), message="bob")
second = pool.submit(ann.send, change)
voiding.wait(1)
worker_relay.open()
landed = first.result()
ann_relay.open()
try:
    verdict(second.result().saved, "both have its outcome")
except ogv.Error as error:
    verdict(
        False,
        f"the worker: saved={landed.saved} held={landed.held}; Ann: {error.code} (retryable={error.retryable}): {error}",
    )
