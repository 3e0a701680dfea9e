# A merge puts no edit into a swapped record

Area: Working copies

**Found by** a tester of clients. One person swapped two like records, and another made one of them an admin. A land was rightly held, but `sync`, `sync --merge` and `git import` merged the two in silence, and the other record became the admin.

**Cause.** The shortest diff of a swap changes only the names. An edit guards against that by spending the lines that moved with them, but the merge of three texts had no such guard. Git's own merge has none either.

**Fix.** Both merges of texts, with markers and without, ask the same rule. If one side has changed a line that moved with a name on the other, the whole move counts as one change. So they clash, and the markers show both records.
Two sides that made the same move do not clash for it.

**On the way.** Marking only the edited record was the first idea. Whoever then chose their own side would have had one name twice, since the other name is merged outside the markers.
A tester of the fix found that a change which both sides had made, such as a cherry-pick, counted as touching the move, so that keeping all doubled it. Only what the mover has not done counts now ([test](../../checks/bugs/tests/git/shared-fix-beside-a-move-is-no-clash.py)).

**Test.** [`merge-puts-no-edit-into-a-swapped-record.py`](../../checks/bugs/tests/copies/merge-puts-no-edit-into-a-swapped-record.py), and one in [`markers.rs`](../../crates/edit/src/text/markers.rs).

**Cost.** Of 602 random swaps or moves against an edit, 33 were merged wrongly and now clash. So do 68 that had merged rightly, all of which a land holds too. The time was not measured.
