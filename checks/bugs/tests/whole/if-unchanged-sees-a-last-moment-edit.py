"""A change that is to land only if what it read is unchanged lands, although that has changed.

Input: one node. Ann lands on the condition that `api` is unchanged, over a link with 150 ms of delay each way. Once her
claim is saved, Bob changes `api`, is told that it has landed, and reads a tree with his change and without hers.
Without the fix: Ann's change is then published all the same, and she is told that it has landed. Nothing compares what she
read between her one look and her `Publish`. No tree ever has her change beside the `api` that she tested.
What is right: her change is not saved, as docs/working-copies.md says of `--if-unchanged`.
"""

import time

import office
from office import Who, ogv
from wires import delayed, thread

url = office.up()[0]["url"]
bob, ann = Who("bob").repo, Who("ann", delayed(url, 0.15)).repo
wrong = staged = 0
for number in range(100):
    if number >= 5 and staged:
        break
    api, caller = f"{number}/api", f"{number}/caller"
    bob.land(ogv.create(api, "def old(): ...\n"), message="Start")
    tested, results, before, file = ann.latest(), [], bob.latest(), bob.read(api)
    landing = thread(
        lambda: results.append(
            ann.land(ogv.create(caller, "old()\n"), message="Call it", if_unchanged=tested, within=[api])
        )
    )
    while bob.latest() == before and landing.is_alive():
        time.sleep(0.005)
    time.sleep(0.05)
    landed = bob.land(file.write("def new(): ...\n"), message="Rename")
    is_first = not landed.held and not bob.at(bob.latest()).read_many([caller], missing_ok=True)
    landing.join()
    staged += is_first
    wrong += is_first and results[0].saved and not results[0].held
if not staged:
    print("Bob's change never came first")
    raise SystemExit(2)
office.verdict(
    not wrong, f"in {wrong} of {staged} rounds, Ann's change landed after the file that it read had changed"
)
