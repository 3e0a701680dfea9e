"""Input: three regions far apart, and no fault. Ada lands changes to `t/a` if `t` is unchanged. Now and then Bob edits `t/b` just before her `Publish`.
Without the fix: the `Publish` takes two round trips, so her client sends a second copy. Every node refuses it as stale, and the client believes none. It asks again until
its timeout, and keeps its claim alive meanwhile, so Cy's change to that line fails too.
Right: she is told that nothing is saved, within a few round trips. CONTROL=1: Bob edits a file outside `t`."""

import random
import threading

from clusterlab import *

c = Cluster("--nodes", "6", "--round-trips", os.environ.get("TRIPS", "100,200,300"))
c.fill(dict.fromkeys(["t/a", "t/b", "b", "c"], "old\n"))
ada, bob, cy = (
    c.client("ada", "north-1", timeout=20),
    c.client("bob", "north-2"),
    c.client("cy", "west-1", timeout=8),
)
told = []


def others(n, is_done):
    time.sleep(random.uniform(0.1, 0.6))
    bob.land(bob.read("b" if CONTROL else "t/b").write(f"{n}\n"), message="bob")
    if not is_done.wait(5):
        try:
            cy.land(cy.read("t/a").write("cy\n"), cy.read("c").write("cy\n"), message="cy")
        except ogv.Error as error:
            told.append(error)


for n in range(25):
    then, is_done = ada.at(ada.latest()), threading.Event()
    edit, thread = then.read("t/a").write(f"{n}\n"), threading.Thread(target=others, args=(n, is_done))
    thread.start()
    began = time.monotonic()
    try:
        ada.land(edit, message="ada", if_unchanged=then.token, within=["t"])
    except ogv.NotConfirmed as error:
        verdict(False, f"in round {n}, after {time.monotonic() - began:.0f} s: {error}. Cy was told: {told}")
    is_done.set()
    thread.join()
verdict(True, "every land was answered")
