# A large insertion of a merge names the entry above it

Area: Branches and review

**Found by** reading [the fix for the order of lines](merge-gives-the-order-of-lines-that-the-gate-checked.md).

**Cause.** An edit that must be cut into parts named nothing, so the gate went by its stamp. But an entry's turn can be later than its stamp.

**Fix.** Each part names the makers above, and the gate takes no stamp's word.

**Test.** `an_insertion_of_several_parts_must_name_the_entry_above_it` in `crates/edit/tests/cases/branches/stories.rs`.

**Cost.** A merge into a protected file is refused if it needs several parts and inserts below over 30,000 different edits.
