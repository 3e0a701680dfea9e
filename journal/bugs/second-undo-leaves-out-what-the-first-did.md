# A second undo leaves out what the first did

Area: Undo

Found by the account of lines. A merge by hand put a replaced line back elsewhere, and someone removed it. An undo of the replacement left it out, and a second
undo of the same edit brought it back.

**Cause.** An undo learns of other work from the makers of the gaps at its lines, and the first undo had taken those gaps over.

**Fix.** It also traces up to 32 parents of each earlier undo of the same edits.

**Test.** `a_second_undo_leaves_out_what_the_first_left_out` in `crates/client/tests/lines/undo.rs`.

**On the way.** A line that came back and went again where no traced edit has worked is still unknown. Only tracing the whole file would show it.

**Cost.** Not measured.
