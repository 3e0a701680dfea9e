"""A retried operation is listed as new by `log --from` and `watch`, though the earlier cut has it.

Input: an edit is saved through east-1, and a token is taken. The same signed edit is then sent again through west-1, as after a lost answer.
Wrong: `log --from TOKEN` lists it, and `watch --after TOKEN` says that it has changed the file again.
Right: both are empty. "Retries are idempotent by hash", and --from lists "only those that this token or tag lacks".
"""

from clusterlab import *

cluster = Cluster(*PATIENT, "--nodes", "3", "--regions", "3").as_default()
east = cluster.agent("ann", cluster.url("east-1"))
east.land(ogv.create("f.txt", "one\n"), message="base")
change = east.sign(east.read("f.txt").append("two\n"), message="once")
east.send(change)
token = east.latest()
cluster.agent("ann", cluster.url("west-1")).send(change)
assert cli("digest")["operations"] == cli("digest", "--at", token)["operations"]
logged = [it["message"] for it in cli("log", "--from", token)["operations"]]
told = [it["path"] for update in cluster.watched("ann", token) for it in update["changes"]]
verdict(not logged and not told, f"no operation is new, log --from lists {logged}, and watch lists {told}")
