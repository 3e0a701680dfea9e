# Keeping all of a held undo leaves none of what it takes back

Area: Undo

**Found by** the history check, once. A change was kept, which made a file. The undo of that was held, as someone had edited the file, and `--all` left the change's lines in that file alone.

**Cause.** `--all` spares a file that a held change deletes and another has edited. It did nothing else there, but an undo's delete also stands for taking lines back.

**Fix.** The decision reads the undo's list of targets. It makes the undo's edit of that file, or if the undo takes back the file's creation, removes the targets' lines.

**Test.** `keeping_all_of_a_held_undo_leaves_only_others_lines_in_a_file_that_it_deletes`, in `crates/client/tests/lines/undo.rs`.

**Cost.** One more fetch to read the conflict of a held undo. Only the first 50,000 targets are read.
