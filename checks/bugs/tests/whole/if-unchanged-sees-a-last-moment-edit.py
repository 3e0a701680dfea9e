"""Input: Ann lands on the condition that `api` is unchanged. Bob changes `api` in another region, too late for her driver's look, and a round trip before her change could be published.
Without the fix: Ann's change is published all the same. No tree ever has it beside the `api` that she tested.
Right: her change is not saved, as docs/working-copies.md says of `--if-unchanged`."""

from clusterlab import *

c = far_regions()
c.fill({f"{n}/api": "def old(): ...\n" for n in range(10)})
ann, bob, times = c.client("ann"), c.client("bob", "west-1"), []


def rename():
    began = time.time()
    time.sleep(0.65)
    bob.land(bob.read(f"{n}/api").write("def new(): ...\n"), message="Rename")
    times.append(time.time() - began)


for n in range(10):
    tested = ann.latest()
    renaming = once_saved(bob, rename)
    landed = ann.land(
        ogv.create(f"{n}/caller", "old()\n"), message="Call it", if_unchanged=tested, within=[f"{n}/api"]
    )
    renaming.join()
    if (
        times[-1] < 1.45
    ):  # A witness is asked 1.2 s after it has the claim, and its look takes more than 0.3 s to reach a seat.
        verdict(not landed.saved and f"{n}/caller" not in tree(bob) and "withdrawn" in str(landed), landed)
unset(f"Bob's change never came first: {times}")
