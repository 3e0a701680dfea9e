"""The log of a directory at a tag changes when a file is later moved into that directory.

Input: `log src --at v1`, before and after notes/secret.txt is moved into src/.
Wrong: the second answer has the operations on notes/secret.txt, which at v1 had never been in src/. So two replicas
also answer differently at one token until both have the move.
Right: an answer at a cut depends on that cut alone.
"""

from clusterlab import *

cluster = Cluster(*PATIENT, *ONE).as_default()
ann = cluster.agent("ann")
ann.land(ogv.create("src/a.txt", "a\n"), message="in src")
ann.land(ogv.create("notes/secret.txt", "s\n"), message="in notes")
ann.tag("v1")
log = lambda: [it["message"] for it in cli("log", "src", "--at", "v1")["operations"]]
before = log()
ann.land(ann.read("notes/secret.txt").move("src/secret.txt"), message="move")
verdict(log() == before, f"log src --at v1 was {before}, and is now {log()}")
