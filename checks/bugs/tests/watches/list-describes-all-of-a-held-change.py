"""A list of conflicts describes a held change from only the files that passed its filter, and from only 64 of those.

Input: Bob's change to 70 files is held whole, as Ann has changed the last of them.
Wrong: the whole list names an uncontested file, and not Ann, as the contest. Listed by the contested path, the same conflict is
a plain `content` conflict of 1 file, though a decision on it lands or drops all 70.
Right: both agree with /v1/conflict?id= about kind, files, paths and contenders.
"""

from clusterlab import *

cluster = Cluster(*PATIENT, *ONE).as_default()
ann, bob = cluster.agent("ann"), cluster.agent("bob")
paths = [f"d/f{n:02}" for n in range(70)]
bob.observe(ann.land(*[ogv.create(path, "x\n") for path in paths], message="base").token)
stale = bob.read_many(paths)
ann.land(ann.read(paths[-1]).write("ann\n"), message="ann")
held = bob.land(*[file.write("bob\n") for file in stale], message="bob")
gist = lambda it: (it["kind"], it["files"], it["paths"], sorted(each["author"] for each in it["contenders"]))
right = gist(cluster.get("ann", "conflict", id=held.conflicts[0], at=held.token))
whole, by_path = (
    gist(cluster.get("ann", "conflicts", path=path, at=held.token)["items"][0]) for path in (None, paths[-1])
)
verdict(whole == by_path == right, f"by id {right}; in the whole list {whole}; by path {by_path}")
