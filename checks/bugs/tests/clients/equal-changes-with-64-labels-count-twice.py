"""A client with 64 labels, which is the most, signs the raise of a counter twice within a millisecond, as two tasks can. Both are sent.
Wrong: both are told that they have landed, and the counter rose once. Right: one waits in an `equal` conflict, or the labels
are refused. CONTROL=1: it has 63 labels."""

import itertools

from story import *

[A] = start("A")
files(f="41")
try:
    repo = ogv.connect(key=A.key, labels={f"k{n}": "v" for n in range(63 if CONTROL else 64)})
    edit = repo.read("f").write("42\n")
    changes = [repo.sign(edit, message="Raise") for _ in range(200)]
except (ogv.Error, ValueError) as error:
    verdict(not CONTROL, error)
pairs = list(itertools.pairwise(changes))
results = [repo.send(it) for it in next((it for it in pairs if it[0].op == it[1].op), pairs[0])]
verdict(any(it.held for it in results), [(it.op[:8], it.held) for it in results])
