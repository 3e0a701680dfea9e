# A kept side removes a line that stands in another of its stretches

Area: Decisions

**Found by** the account of lines, at level 0. A merge by hand had brought a line back in one stretch of a held edit, which removes that line in another. Keeping the edit left it.

**Cause.** Each stretch was replaced on its own.

**Fix.** A line that the side removes goes from all of its stretches.

**Test.** `a_kept_side_removes_a_line_that_a_merge_has_put_in_another_of_its_stretches`, in `crates/client/tests/lines/undo.rs`.

**Cost.** None that was measured.
