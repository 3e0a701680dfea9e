# A new record in a deleted one's place

Area: Decisions

Found by a tester of decisions. One author deleted a record and added another with the same settings in its place. A merge by lines put a concurrent
edit of the old record into the new one.

**Cause.** An edit has only the bytes before and after. Those are the same as for a rename of the record, in which the concurrent edit must follow.

**Fix.** None is possible, so this is among the README's limits, and no bug. Git 2.47 and Jujutsu 0.40 also put the edit in the new record, if a line is between the two. Whatever is done with these bytes is wrong for one of the two meanings, and `lines` promises to
merge neighbouring lines. With no such rule, the edit stays in a conflict. Landing the delete and the new record apart was thought to help. It does not, as that merge compares only texts.

**Test.** `checks/bugs/tests/decisions/record-in-a-deleted-ones-place-counts-as-renamed.py` pins this.

**On the way.** Holding every edit beside a changed line would end it, and would be a rule of `lines` that never merges.

**Cost.** None.
