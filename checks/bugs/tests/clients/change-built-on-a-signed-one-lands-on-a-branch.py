"""An agent signs a change for a branch, makes the next against `change.applied_to(file)`, signs that, and sends both in order.
It writes `repo.on(name)` at each call. Nobody else touches the branch. This is done on 12 branches.

Wrong: about half of the second changes are held, in a conflict with no rival. Each `on` numbers the branch's work by itself, so both
changes get one number, and their ids decide which is laid first.
Right: both land, as python.md says of changes that are sent in the order in which they were signed.
CONTROL=1: it keeps one `repo.on(name)` for all its calls.
"""

# Known issue: If each is signed through a fresh `repo.on(name)`, the second of two dependent branch changes is often held despite having no rival. [wrong answer]

from desk import *

repo = up()
create(repo, {"f": "top\n"})
wrong = []
for number in range(12):
    name = f"b{number}"
    repo.start_branch(name)
    kept = repo.on(name)
    work = lambda: kept if CONTROL else repo.on(name)
    file = work().read("f")
    first = work().sign(file.append("one\n"), message="One")
    second = work().sign(first.applied_to(file).append("two\n"), message="Two")
    work().send(first), work().send(second)
    if (text := tree(kept)["f"]) != "top\none\ntwo\n":
        wrong.append((name, text, [it.kind for it in kept.conflicts()]))
verdict(not wrong, f"{len(wrong)} of 12:", wrong)
