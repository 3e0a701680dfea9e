"""Ada's change adds `bad` to two files. Beyond a partition Dan deletes the first, and has not seen a later edit of it.
Ada is undone. That closes the conflict over the delete, if the edit was hers, or opens it again, if she had decided it.
A keep then restores the file.
Wrong: it is back with `bad`, which the other file lacks. Right: `bad` is in neither. CONTROL=1: there is no later edit."""

from clusterlab import *

confine()
cluster = Cluster("--placement", "regional")
urls = cluster.urls()
dan, bob = cluster.agent("dan", urls["east"]), cluster.agent("bob", urls["west"])
adas = {case: cluster.agent(case, urls["west"]) for case in ("closes", "opens")}
seen = {}
for case, ada in adas.items():
    dan.land(ogv.create(f"{case}/f", "1\n2\n3\n4\n5\n"), ogv.create(f"{case}/g", "1\n"), message="Start")
    ada.observe(dan.latest())
    ada.land(*(ada.read(f"{case}/{it}").replace("1", "1\nbad") for it in "fg"), message="Bad")
    dan.latest()
    seen[case] = dan.read(f"{case}/f")
until_healed(dan, bob)
until(lambda: bob.latest() and all("bad" in it.text for it in bob.checkout()) and len(bob.checkout()) == 4, 30)
cli("cluster", "cut", cluster.dir, "west")
until_apart(dan, bob)
for case, file in seen.items():
    dan.land(file.delete(), message="Delete")
    CONTROL or (adas[case] if case == "closes" else bob).land(file.replace("4", "later"), message="Later")
cli("cluster", "heal", cluster.dir)
until_healed(dan, bob)
until(lambda: all(it.latest() and len(it.ls()) == 2 and (CONTROL or len(it.conflicts()) == 2) for it in (dan, bob)), 30)
got = {}
for case, ada in adas.items():
    ada.latest()
    for conflict in ada.conflicts() if case == "opens" else []:
        ada.decide(conflict, keep="dan")
    ada.undo(author=case)
    dan.observe(ada.latest())
    move = dan.land(seen[case].move(f"{case}/moved"), message="Move")
    dan.decide(dan.conflict(move.conflicts[0]), keep=move.op)
    got[case] = dan.read(f"{case}/moved").text
    adas["opens"].observe(dan.latest())
verdict(all("bad" not in it for it in got.values()) and "later" not in got["closes"], got)
