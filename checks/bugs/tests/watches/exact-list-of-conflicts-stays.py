"""One question about one exact cut has two answers.

Input: a token is taken between a two-file change's claim and its `Publish`. Conflicts are listed at it, and again 3 s later.
Wrong: the first list is empty, and the second has a `pending_change`, for a change that landed without a conflict.
The listing compares the claim's stamp with the present time, also at an exact cut.
What is right: docs/concepts.md says of `--at` that "the answer is the same on any node, at any time".
"""

import threading
import time

import office
from office import Who, ogv

office.up("--nodes", "3", "--round-trips", "100,100,100")
ann, bob = Who("ann").repo, Who("bob").repo
ann.land(ogv.create("first", "1\n"), message="First")
landing = threading.Thread(
    target=lambda: ann.land(ogv.create("f", "1\n"), ogv.create("g", "1\n"), message="Two")
)
kinds = lambda token: [conflict.kind for conflict in bob.at(token).conflicts()]
early = {}
landing.start()
while landing.is_alive():
    bob.read("first")
    if bob.token not in early:
        early[bob.token] = kinds(bob.token)
time.sleep(3)
pairs = [(first, kinds(token)) for token, first in early.items()]
office.verdict(all(first == second for first, second in pairs), pairs)
