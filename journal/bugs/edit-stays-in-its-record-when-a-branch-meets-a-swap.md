# An edit stays in its record when a branch meets a swap

Area: Branches and review

**Found by** a tester of branches. One author set `admin = true` in `[alpha]` while another swapped `[alpha]` and `[beta]`. With a branch or a pick, the line ended up in `[beta]`.

**Cause.** A swap writes the names again, and spends the gaps of the equal lines. A branch finds lines by origin alone, a merge netted the spending away, and a pick merged by identity.

**Fix.** An edit among repeated lines gets a mark on each side: the nearest line that is there once, and the edit's own gap. It is stuck if both are gone. A merge spends the gaps of moved records, and a pick or a decision takes such a move for one change.

Three ways were rejected on paper. New origins for the equal lines would change their authors. A check of gaps alone would change the trees of existing tags, and keep a conflict after main's change is undone. Rows that reach up to the name would clash with any other edit of the record.

**Test.** `checks/bugs/tests/branches/edit-stays-in-its-record-when-a-branch-meets-a-swap.py`.

**Cost.** Up to two empty hunks for each record that a work edits, and a count of the file's lines when it is signed. Work of 0.4.0 has no marks, and is laid as before.
