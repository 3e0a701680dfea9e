"""Input: one node, `*.list=all`. Ada signs a stale change to `x` with an entry in a list. On top of it she signs a change to `y` with two entries, and then a lone entry.
That is sent once a node has kept the two. The entries go at the end, at the top, or at the top of a list with no final newline.
Without the fix: an entry at the top is kept below the two that it was put above.
Right: they are kept in their order, and the first stays out until its change is kept."""

from clusterlab import *

c = Cluster(*ONE)
cases = {
    "end": ("old\n", "old\nb1\nb2\nc\n"),
    "top": ("old\n", "c\nb1\nb2\nold\n"),
    "open": ("old", "c\nb1\nb2\nold"),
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
    third = ada.sign(add(second.applied_to(log), "c\n"), message="third")
    ada.send(first).held or unset("the stale change has landed")
    ada.send(second)
    until(lambda: "b1" in tree(ada)[log.path], 30) or verdict(False, case, tree(ada), listed(ada))
    ada.send(third)
    until(lambda: tree(ada)[log.path] == right, 30) or verdict(False, case, tree(ada), listed(ada))
    (conflict,) = ada.conflicts(case)
    ada.decide(conflict, keep=first.op)
    words = tree(ada)[log.path].split()
    if sorted(words) != ["a", "b1", "b2", "c", "old"] or listed(ada):
        verdict(False, case, words, listed(ada))
verdict(True, tree(ada))
