# Lines return around a kept block as its writer had them

Area: Undo

**Found by** the account of lines, in a long story that had this at its root. A replaced `2 3`, and B's line between the two was held. After `--all` and an undo of A, the file had `2 3 b`.

**Cause.** A decision can place a held block only among the lines that stand. The undo then knew no order between that block and the lines that were gone.

**Fix.** A held hunk has an anchor: the first line that it replaces, or the one beside its gap. For two lines that were never in the file together, the anchor's order counts, unless that contradicts [what was seen](line-returns-in-order-past-later-lines.md).

**Test.** `lines_return_around_a_kept_block_as_its_writer_had_them`, in `crates/client/tests/lines/undo.rs`.

**Cost.** An undo that restores lines fetches the operations of the held edits that it has traced. An insertion at the gap that a removal made has no anchor.
