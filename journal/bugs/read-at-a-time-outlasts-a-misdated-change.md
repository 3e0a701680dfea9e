# A read at a time outlasts a misdated change

Area: Watches and history

**Found by** a tester of clocks and partitions. After one change with a stamp in the future, `--at TIME` lacked all the work since that change.

**Cause.** It was taken for later work, and all that rests on later work is left out.

**Fix.** An operation's date is no later than its pack's time, and a date beyond the present is not later work. This holds for stored changes, as views are rebuilt.

One case has no right answer: the pack's time was ahead too, and has since come. The log then has the times 10, 1000, 12, 50. So does that of an idle cluster whose clock was wrongly set back at 1000, where a read at 30 must lack the edit of 12.
Nothing that is stored tells the two apart, so any rule is wrong for one of them. Recording each step of a clock would not do either: a clock can be set while its node is down, and then both nodes see the same times.
The log does show that such a time came twice, so the read is refused, and names an operation to read at. `watches/read-at-a-time-outlasts-a-cluster-that-was-ahead.py` checks that. A step of under 2 s is taken for the skew of sound clocks.

**Test.** `checks/bugs/tests/watches/read-at-a-time-outlasts-a-misdated-change.py`.

**Cost.** Views are rebuilt.
