# A pick loses track of an empty file in a protected path

Area: Branches and review

**Found by** reading [the fix](pick-writes-into-no-other-empty-file.md) that stopped matching empty files by name. A pick across such a move was refused, or passed over a delete.

**Cause.** The move is a delete and a create, and only the credits of its lines tied the two together.

**Fix.** A create with no credit names the old file in `after`. For a merged one, the merge's `made` leads to that work. A create with credits does not, since it could then pass for a file that an undo holds again.

**Test.** `checks/bugs/tests/branches/pick-follows-an-empty-file-into-a-protected-path.py`.

**Cost.** A read of the merge's works. Moves that were signed before this fix have no such record, and are not followed.
