# A merge does not put an edit in a record that a diff mistook

Area: Decisions

**Found by** a tester of these fixes. After a swap with an edit, 19 of 97 random merges still went to the wrong record.

**Cause.** The two halves of the move were in different stretches, and the [first guard](a-merge-follows-swapped-records.md) saw one at a time.

**Fix.** A merge is refused if one side changes a line whose text the other has added or removed elsewhere. In the same random test, 5 of 27 merges then differed, all
where one record took a deleted one's place. No diff can tell that from a change of its name.

**Test.** `checks/bugs/tests/decisions/merge-follows-a-swap-with-an-edit.py`.

**Cost.** More merges of like records are refused: 157 of 184 in that test.
