"""With `regional` placement and no fault, Bob lands a file in the west. Just then Ada lands in the east, and her program lists the
tree at her operation. A moment later it does so again.
Wrong: the second list has Bob's file, and the first did not. Right: one operation names one tree.
`CONTROL=1` lets Bob's file arrive before she lands."""

from clusterlab import *

confine()
c = Cluster("--nodes", "3", "--placement", "regional", "--round-trips", "300,300,300").as_default()
c.fill({"a": "a\n"})
ada, bob = c.client("ada"), c.client("bob", "west-1")
for n in range(5):
    changes = [
        who.sign(ogv.create(f"{name}{n}", "x\n"), message="Add") for who, name in ((bob, "bob"), (ada, "ada"))
    ]
    bob.send(changes[0]), CONTROL and ada.latest()
    op = ada.send(changes[1]).op
    first = {it.path for it in ada.at(op).ls()}
    ada.latest()
    second = {it.path for it in ada.at(op).ls()}
    first == second or verdict(False, "only one of the two reads has", first ^ second)
verdict(True)
