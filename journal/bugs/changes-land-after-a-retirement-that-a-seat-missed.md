# A retired group needs its majority again

Area: The feed and the layout

**Found by** reading [the fix for retired groups](changes-land-while-a-retired-group-has-no-majority.md). There are two cases, and the second is a limit.

## After all its holders have restarted

**Cause.** Only their memory said that the group was closed.

**Fix.** Each keeps the group's last packs in `packs/closed`. A holder that starts with all of those is current at once, and its node serves without the other seats.

**Test.** `checks/bugs/tests/feed/closed-group-stays-closed-after-a-restart.py`.

**Cost.** One more small file, which earlier releases ignore.

## If a seat has been down since before the retirement

**Cause.** A group is closed only with every seat's last word, and a seat that is down gives none.

**Why it stays.** The plain fix is to close the group on the last words of a majority. We worked that through, and it turns the wait into a wrong answer.
Say that C missed the retirement, A and B close the group, and A then falls silent. A may have started again on an old disk, which is its group's one fault, and C may be back.
If those two are cut off from the rest, they are a majority that knows of no retirement, and they acknowledge writes. B cannot tell that from both being down, and would call its answers complete.

To rule it out, a restarted seat would have to hear from all its group, or from other groups, before it votes. Then any group could stop writing after a restart while one seat is down, which is far more common than this case.

So `cluster retire` names the seat that is down. The way on is to start both seats, on an empty disk if need be. Once all three have run together, the group is closed for good.

**Test.** `checks/bugs/tests/feed/changes-land-after-a-retirement-that-a-seat-missed.py`.
