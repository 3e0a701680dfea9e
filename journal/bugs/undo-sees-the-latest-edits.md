# An undo sees what left no mark at its lines

Area: Undo

**Found by** the account of lines. A line that someone had removed came back with a second undo, once later edits had replaced the gaps beside it.

**Cause.** An undo traced only the edits that last worked at its targets' places. A vote by any other was unknown, or was guessed from its effect.

**Fix.** It also traces the file's last 256 edits, up to 32,768 gaps in all. It asks for them with an id that no operation has, which an older node passes over.
Asking the file's log for them would have fetched every path of each wide change in it, once for each file.

**Test.** `a_line_stays_out_for_a_remover_that_has_left_no_mark_at_its_place`, in `crates/client/tests/lines/undo.rs`.

**On the way.** At first it asked only where a gap showed others' work. But a decision that finds its work done at a place leaves nothing there, so it always asks.

**Cost.** A node follows up to 256 more edits for each file of an undo. The time was not measured. An edit beyond those is known as before.
