"""Bob's change to two files is held over the first. Di lists the conflict. Cy then deletes the second file, or moves it. Di keeps Bob's change.
Wrong: the decision lands, Cy's work is undone, and nothing says so. Right: nothing is saved and Di looks again, as when Cy edits that file."""

from office import *

up()
ann, bob, cy, di = map(Who, ["ann", "bob", "cy", "di"])
wrong = {}
for case in ("delete", "move"):
    one, two = f"{case}/one", f"{case}/two"
    ann.do(ogv.create(one, "base\n"), ogv.create(two, "base\n"))
    old, other = bob.read(one), bob.read(two)
    ann.do(old.write("ann\n"))
    held = bob.do(
        old.write("bob\n"), other.write("bob\n") if case == "delete" else other.move(f"{case}/bobs")
    )
    [conflict] = di.conflicts(case)
    shown = conflict.text, conflict.contenders
    cy.do(cy.read(two).delete() if case == "delete" else cy.read(two).move(f"{case}/cys"))
    before = sorted(entry.path for entry in cy.ls(case))
    di.decide(conflict, keep=held.op)
    after = sorted(entry.path for entry in cy.ls(case))
    if after != before and not cy.conflicts(case):
        wrong[case] = (before, after)
verdict(not wrong, wrong)
