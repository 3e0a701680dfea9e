"""An edit is held, dropped, and held again by an undo. Its author sends it once more, and it is dropped again between two of that call's requests.
Without the fix: the result is held and contested, and names no conflict. Right: it names the conflict, or says that the edit was dropped."""

from itertools import count

from story import *
from wires import Relay

A, B, C = start("ABC")
relay = Relay()
asker = ogv.connect(relay.url, key=B.key)
for place in count():
    [f] = files(**{f"f{place}": "1"})
    A.put(f, "a")
    signed = B.repo.sign(f.write("b\n"), message="Edit")
    B.repo.send(signed)
    C.undo(C.decide("--drop"))
    asker.latest()
    requests = count()
    relay.before_request = lambda _: next(requests) == place and C.decide("--drop")
    told = asker.send(signed)
    relay.before_request = lambda _: None
    if not told.conflicts and "dropped" not in told.files[0].reason:
        verdict(False, f"with a decision before request {place}: {told}")
    if next(requests) <= place:
        verdict(True, f"a decision came before each of {place} requests")
