# A merge by hand starts with a chain's unopposed lines

Area: The web page

Found by a tester of clients. The page's editor lacked the uncontested lines of two held edits, one built on the other, so recording the merge dropped
them.

**Cause.** Both edits show those lines, and sides that meet were taken for rivals.

**Fix.** Only the last edit of a chain counts, and equal sides count once.

**Test.** `a_merge_by_hand_starts_with_the_unopposed_lines_of_a_chain` in `crates/client/tests/lines/decisions.rs`.

**On the way.** Nothing failed.

**Cost.** None.
