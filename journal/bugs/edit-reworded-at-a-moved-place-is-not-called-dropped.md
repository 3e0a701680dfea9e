# An edit that is reworded at a moved place is not called dropped

Area: Clients

**Found by** a reading of an earlier fix. A block had moved, and a merge gave a held edit's line other words there. Its author was told that it was dropped.

**Cause.** [That fix](removal-merged-at-a-moved-place-is-not-called-dropped.md) followed only removals to a moved place.

**Fix.** It follows replacements too. Only the hunks in which the decider wrote lines count for those. A plain insertion has no old text to follow, so one that is reworded elsewhere counts as dropped, as in the decider's own result. That stayed open (`insertion-reworded-at-a-moved-place-is-not-called-dropped.py`). The text of the next line could stand for the place, but a `}` there would have a dropped edit called merged, which is worse.

**Since.** That guess is deleted, for [a third answer](edit-that-a-merge-left-out-is-not-called-landed.md).

**Test.** `checks/bugs/tests/decisions/edit-reworded-at-a-moved-place-is-not-called-dropped.py`.

**Cost.** Such a result reads the edits that wrote the replaced lines.
