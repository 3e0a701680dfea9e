# A second undo says again that its file is deleted

Area: Undo

**Found by** the account of lines. An undo put a line back and deleted the file again, and said so. A second undo of the same author said nothing about that file.

**Cause.** The remark was made only if lines were still to change.

**Fix.** It is also made if a target removed lines in a file that stays deleted.

**Test.** `a_second_undo_says_again_that_the_file_has_been_deleted`, in `crates/client/tests/lines/undo.rs`.

**Cost.** None.
