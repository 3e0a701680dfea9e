# Runs alone: it measures how long an edit has stood.
"""A remade wide change pushes out no edit that has stood for well over two seconds, also if a witness's disk stalls.

Harm: an edit that had landed, and was read for three seconds, goes into a conflict for good.
Promise: concepts.md, "What has landed stays": only edits within about two seconds of each other race. If a stalled one
displaces newer work, the nodes put that back.
Steps: three regions. Ada lands, with `remake`, a change to a stale file and 4,000 others. During her remake Bob edits that file.
A second later the syncs of one other region's node stall. That is tried with each in turn, as it must be the first witness.
Cause: `race_ends` (node/src/ingest/claims/driver.rs) lets the edit be 1.5 s old when a witness is asked, which leaves 0.5 s.
`ask_witnesses` then waits for that witness 0.6 s and 0.5 ms for each edit. The other witness signs its `Publish` with no new trial,
and no `Plea` says when the race ends.
CONTROL=1 stalls no disk.
"""

from storelab import *

c = Cluster(start=False)
c.env = {node: slowing_syncs(ROOT / f"slow-{node}", 4000) for node in c.names}
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
ada, bob = c.client("ada", timeout=100), c.client("bob", timeout=100)


def age_when_displaced(folder, flag):
    """For how long Bob's edit was read after it had landed, if it has then left the tree."""
    paths, landed = [f"{folder}/{n}" for n in range(4000)], []
    bob.observe(ada.land(*(ogv.create(it, "0\n") for it in paths), message="start", each_file=True).token)
    add = lambda file, word: file.write(f"{file.text.strip()} {word}\n")
    edits = [add(it, "ada") for it in ada.read_many(paths)]
    bob.land(add(bob.read(paths[0]), "first"), message="first")

    def remake(file):
        if not landed:
            bob.land(add(bob.read(paths[0]), "second"), message="second").held and unset("Bob's edit was held")
            landed.append(time.monotonic())
            time.sleep(0.95)
            CONTROL or flag.touch()
        return add(file, "ada")

    stood = 0
    with ThreadPoolExecutor(1) as pool:
        wide = pool.submit(ada.land, *edits, message="wide", remake=remake)
        while not wide.done():
            asked = time.monotonic()
            if landed and "second" in bob.read(paths[0]).text:
                stood = asked - landed[0]
            time.sleep(0.05)
    flag.unlink(missing_ok=True)
    bob.observe(wide.result().token)
    return 0 if "second" in bob.read(paths[0]).text else stood


ages = []
for turn, node in enumerate(["west-1", "north-1"] * 2):
    ages.append(round(age_when_displaced(turn, ROOT / f"slow-{node}"), 1))
    ages[-1] < 2.6 or verdict(False, f"displaced after it had stood for {ages[-1]} s")
    time.sleep(0 if CONTROL else 3)  # The stalled sync ends.
verdict(True, "displaced at these ages, or 0 if not:", ages)
