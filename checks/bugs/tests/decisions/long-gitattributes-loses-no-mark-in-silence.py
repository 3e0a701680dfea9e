# Known issue: If `.gitattributes` marks a file `-merge` through a macro, past its thousandth line, or in a directory after the first import, two versions are blended. Add `GLOB=whole` to `.ogvrules`. [wrong answer]
"""Harm: wrong answer. Two versions of a lock file that Git would never merge are blended, with no conflict.
Promise (docs/conflicts.md): the marks in the root's `.gitattributes` "hold as they stand". Whoever lands a rule that has no effect is told.
Steps: that file has `*.png binary`, then a line for each of 1,100 files in LFS, as `git lfs track --filename` writes them, and last
`Cargo.lock -merge`. It is landed, and two people edit the lock file at once.
Wrong: both edits land, and the land of the attributes said nothing.
Cause: `rules_of_attributes` (repo/src/attributes.rs) makes a rule of each `merge=lfs`, though none changes anything. `Rules::of`
(repo/src/rules.rs) keeps the first 1,000, and throws away the faults of that file.
Right: the second edit is held, or the land names the limit. `CONTROL=1` has 100 such lines."""

from desk import *

admin = up()
in_lfs = "".join(f"art/{n}.psd filter=lfs diff=lfs merge=lfs -text\n" for n in range(100 if CONTROL else 1100))
left = create(admin, {".gitattributes": f"*.png binary\n{in_lfs}Cargo.lock -merge\n", "Cargo.lock": numbers(20)}).left
ada, bob = ogv.connect(), agent(admin, "bob")
ada.latest(), bob.latest()
hers, his = ada.read("Cargo.lock"), bob.read("Cargo.lock")
ada.land(hers.replace("<1>\n", "ADA\n"), message="Generate")
is_held = bob.land(his.replace("<18>\n", "BOB\n"), message="Generate").held
verdict(is_held or bool(left), f"held: {is_held}; the land said {left}")
