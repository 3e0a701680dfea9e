"""On the two sides of a partition, Ada adds `bad` to a file and Dan deletes it. Her edit is undone, which closes their conflict.
A keep of Dan's stale move restores the file.
Wrong: it has `bad`. Right: it lacks that. CONTROL=1: there is no partition, so her edit is held."""

from clusterlab import *

confine()
cluster = Cluster("--placement", "regional")
urls = cluster.urls()
dan, ada = cluster.agent("dan", urls["east"]), cluster.agent("ada", urls["west"])
ada.observe(dan.land(ogv.create("f", "1\n"), message="Start").token)
file = ada.read("f")
until_healed(dan, ada)
if not CONTROL:
    cli("cluster", "cut", cluster.dir, "west")
    until_apart(dan, ada)
dan.land(file.delete(), message="Delete")
edit = ada.land(file.append("bad\n"), message="Bad")
cli("cluster", "heal", cluster.dir)
until_healed(dan, ada)
until(lambda: ada.latest() and ada.conflicts(), 30)
dan.observe(ada.undo(edit.op).token)
move = dan.land(file.move("moved"), message="Move")
dan.decide(dan.conflict(move.conflicts[0]), keep=move.op)
verdict("bad" not in dan.read("moved").text, dan.read("moved").text)
