# A new record in a deleted one's place

Area: Decisions

Found by a tester of decisions. One author deleted a record and added another with the same settings in its place. A merge by lines put a concurrent
edit of the old record into the new one.

**Cause.** An edit has only the bytes before and after. Those are the same as for a rename of the record, in which the concurrent edit must follow.

**Fix.** None is possible, and the bug stays open. Whatever is done with these bytes is wrong for one of the two meanings, and `lines` promises to
merge neighbouring lines. Landed apart, the delete contends with the edit.

**Test.** `checks/bugs/tests/decisions/edit-follows-no-new-record-in-its-place.py`.

**On the way.** Holding every edit beside a changed line would end it, and would be a rule of `lines` that never merges.

**Cost.** None.
