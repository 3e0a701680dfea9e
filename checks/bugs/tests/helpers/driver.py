"""Three regions so far apart that a script can act between a claim and its `Publish`. East's node drives Ann's changes."""

import threading

from clusterlab import *

confine()
c = Cluster("--round-trips", "600,600,600")


def once_saved(watcher, work):
    """Does `work` in a thread, as soon as the watcher's node has something new."""
    before = watcher.latest()

    def wait():
        until(lambda: watcher.ls() and watcher.token != before, 60, 0.01) and work()

    (thread := threading.Thread(target=wait, daemon=True)).start()
    return thread


def send_as_its_driver_dies(ann, bob, change):
    """Returns once the witnesses have ended the attempt."""
    killing = once_saved(bob, lambda: c.kill("east-1"))
    with contextlib.suppress(ogv.NotConfirmed):
        unset(f"it was confirmed: {ann.send(change)}")
    killing.join()
    is_ended = lambda: any(it.get("metrics", {}).get("voided_claims_total") for it in c.status().values())
    until(is_ended, 60) or verdict(False, "nobody ended the attempt")
