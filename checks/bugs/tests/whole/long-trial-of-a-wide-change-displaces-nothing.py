"""A very wide change pushes out no edit that has landed seconds before it.

One node, and no fault. Ada lands a change to one line of each of 500,000 files. Just after its claim is saved, Bob edits that
line in one of them, and is told that it landed.

Wrong: the node tries the change at a cut from before Bob's edit, which takes seconds, and then publishes it as if the trial
were fresh. Bob's edit is displaced for good, over 3 s after it landed.
Right: Bob's line stays and the change is held, or the two land within about two seconds.
CONTROL=1 has a tenth of the files, so that the trial is short. Without it, this takes several GiB of memory.
"""

from storelab import *

c = Cluster(regions=("east",))
ada, bob = c.client("ada", timeout=200), c.client("bob", timeout=200)
paths = [f"{n // 500}/{n}" for n in range(50_000 if CONTROL else 500_000)]
for first in range(0, len(paths), 10_000):
    ada.land(*(ogv.create(it, "a\nb\nc\n") for it in paths[first : first + 10_000]), message="start", each_file=True)
change = ada.sign(*(it.splice(1, 2, "ada\n") for it in ada.read_many(paths)), message="wide")
edit = bob.at(bob.latest()).read(paths[0]).splice(1, 2, "bob\n")

landing = threading.Thread(target=ada.send, args=[change], daemon=True)
landing.start()
is_saved = lambda: bob.read(paths[0]).open_conflicts
until(is_saved, 120, 0.05) or unset("the claim was not saved")
time.sleep(0.2)
bob.land(edit, message="bob").held and verdict(True, "Ada's change landed first")
landed = stood = time.monotonic()
packs = c.metrics("east-1")["store_packs_sealed_total"]
while landing.is_alive() and c.metrics("east-1").get("store_packs_sealed_total") == packs:
    stood = time.monotonic()  # The next pack has the `Publish` or the `Void`.
    time.sleep(0.05)
# A later pack of that stream brings this one. Ada's own answer takes minutes if the change is held.
bob.land(ogv.create("later", "text\n"), message="later")
text = bob.at(bob.latest()).read(paths[0]).text
verdict(
    "bob" in text or stood - landed < 3,
    f"the change was ended {stood - landed:.1f} s after Bob's edit had landed, and his file is {text!r}",
)
