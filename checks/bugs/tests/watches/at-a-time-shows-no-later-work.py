"""`--at TIME` shows work that was made after that time, once an operation signed before it is saved late.

Input: Bob signs an edit and sends it later, as after an outage or `NotConfirmed`. Meanwhile Ann changes another file.
Wrong: `cat ann.txt --at TIME`, for a time before Ann's change, gives the old text until Bob sends, and Ann's new text ever after.
Right: it gives the old text both times.
"""

import datetime

from clusterlab import *

cluster = Cluster(*PATIENT, *ONE).as_default()
ann, bob = cluster.agent("ann"), cluster.agent("bob")
ann.land(ogv.create("ann.txt", "old\n"), ogv.create("bob.txt", "old\n"), message="base")
bob.observe(ann.token)
change = bob.sign(bob.read("bob.txt").write("new\n"), message="late")
time.sleep(1.5)
moment = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
time.sleep(3)
ann.land(ann.read("ann.txt").write("made seconds after that time\n"), message="later")
before = cli("cat", "ann.txt", "--at", moment)["text"]
assert before == "old\n"
bob.send(change)
after = cli("cat", "ann.txt", "--at", moment)["text"]
verdict(after == before, f"ann.txt --at {moment} was {before!r}, and is now {after!r}")
