"""Input: one node, `*.list=all`. Ada signs a stale change to `x` with an entry in a list. On top of it she signs a change to `y` with two entries, and then a lone entry below those.
The entries go at the end, at the top, or at the top of a list with no final newline.
Without the fix: the later entries wait for good under the first change, although `y` has landed.
Right: they are kept in their order, and the first stays out until its change is kept."""

from clusterlab import *

c = Cluster(*ONE)
cases = {
    "end": ("old\n", "old\nb1\nb2\nc\n"),
    "top": ("old\n", "b1\nb2\nc\nold\n"),
    "open": ("old", "b1\nb2\nc\nold"),
}
files = {f"{case}/{name}": "old\n" for case in cases for name in "xy"}
c.fill({".ogvrules": "*.list=all\n", **files, **{f"{case}/j.list": old for case, (old, _) in cases.items()}})
ada, bob = c.client("ada"), c.client("bob")
for case, (_, right) in cases.items():
    add = lambda file, text: file.append(text) if case == "end" else file.splice(0, 0, text)
    x, y, log = ada.read_many([f"{case}/{name}" for name in ("x", "y", "j.list")])
    bob.land(bob.read(x.path).write("bob\n"), message="bob")
    first = ada.sign(x.append("a\n"), add(log, "a\n"), message="first")
    second = ada.sign(y.append("b\n"), add(log := first.applied_to(log), "b1\nb2\n"), message="second")
    log = second.applied_to(log)
    below = log.text.split().index("b2") + 1
    third = ada.sign(log.splice(below, below, "c\n"), message="third")
    ada.send(first).held or unset("the stale change has landed")
    ada.send(second), ada.send(third)
    until(lambda: tree(ada)[log.path] == right, 30) or verdict(False, case, tree(ada), listed(ada))
    (conflict,) = ada.conflicts(case)
    ada.decide(conflict, keep=first.op)
    words = tree(ada)[log.path].split()
    if sorted(words) != ["a", "b1", "b2", "c", "old"] or listed(ada):
        verdict(False, case, words, listed(ada))
verdict(True, tree(ada))
