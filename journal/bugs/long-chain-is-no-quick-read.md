# A long chain of held edits is no quick read

Area: Crashes and limits

**Found by** a script that failed now and then on a busy machine. To decide a conflict with 5,000 held edits, each built on the last, ended after 30 s with "the connection closed".

**Cause.** A node answers a read on its connection's own task if it expects it to be quick, and judged that by the number of conflicts. This was one conflict, and its sides took about 3 s in all.
Meanwhile that connection answered no ping. After 750 ms the client made a new one, closed the old, and asked again, with the same result.

**Fix.** A read that surveys conflicts leaves that task if more than 128 edits wait in them.

**Test.** `a_conflict_in_which_hundreds_of_edits_wait_is_no_quick_read` in `crates/view/tests/view/effort.rs`. `checks/bugs/tests/undo/saved-undo-is-not-too-large.py` failed in 4 of 4 runs at a load of 100.

**Wrong guesses.** That the node had run out of memory: it had used 160 MiB. The first test passed without the fix, as its cache was too small to keep the file.

**Cost.** Such a read waits for its file's lane, and for a thread. Not measured. The sides of a chain still cost the square of its length.
