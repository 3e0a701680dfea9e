# Input: C merges B's held edit by hand, and undoes that. D's late decision keeps the edit, and displaces both. All that is open is then kept.
# Wrong: `b` is neither in the tree nor held.
from story import *

A, B, C, D = start("ABCD", stored="keeping-a-lost-undo-spares-a-line-kept-again")
path = "f0"
for conflict in sorted(conflicts(), key=lambda it: len(it.contenders)):
    D.decide("--all", conflict=conflict)
verdict("b" in text(path).split() + held(), text(path))
