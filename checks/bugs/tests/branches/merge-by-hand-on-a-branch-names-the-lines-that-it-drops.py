"""Al and Bob clash on a branch. Ada records a merged file that has nothing of Bob's.
Wrong: the result's `dropped` is empty. Right: it "tells whose lines it removed or dropped" (conflicts.md).
With CONTROL=1 it all happens on main."""

from on_branch import *

main = up()
name, ada, al, conflict = clash(main)
result = ada.decide(conflict, content="1\nAL\nmore\n3\n")
verdict([it.author for it in result.dropped] == ["bob"], result.dropped, tree(ada))
