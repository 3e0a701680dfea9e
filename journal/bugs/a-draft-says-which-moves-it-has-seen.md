# A draft over HTTP says which directory moves it has seen

Area: Whole changes

**Found by** an earlier hard case, tried again. A drafted new file stayed behind in a directory that moved before the post.

**Cause.** The node that drives the claim did not know the cut of the draft, and one new file was not claimed at all.

**Fix.** The claim names that cut in `rests_on`, and the node tries it against that. A lone new file in a directory is claimed. With `each_file` and several files there is no claim, and the node holds the file as it saves it.

**Test.** [`drafted-file-follows-a-move.py`](../../checks/bugs/tests/whole/drafted-file-follows-a-move.py), and `drafted-file-among-several-follows-a-move.py` beside it.

**Cost.** A lone new file in a directory takes a claim's two operations over HTTP, and like any claim needs every replica group with `global` placement. Not measured. With `each_file`, a move that lands in another region just as the draft is saved still leaves the file behind.
