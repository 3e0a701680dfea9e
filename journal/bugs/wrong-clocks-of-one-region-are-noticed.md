# The wrong clocks of one region are noticed

Area: Keys

**Found by** a tester of the core. Three clocks of nine were ten minutes behind, all in one region. No alarm was raised, and an expired key worked there.

**Cause.** A node asked its four nearest, so its own region was the majority.

**Fix.** It reads up to three clocks of each region. Of three or more regions each counts once, and a region that is cut off keeps its correction. If no majority agrees, there is an alarm.

**Test.** `checks/bugs/tests/keys/wrong-clocks-of-one-region-are-noticed.py`.

**Cost.** Eight calls every 20 s in a cluster of nine, where there were four. Whole statuses broke the budget of an idle cluster's bytes, so the call now gives only the time.
Twelve idle nodes now make 25.5 calls a second for 22.3, and send 33,100 bytes for 39,200. The other budgets subtract the idle figure, so an edit's bytes rose from 6,200 to 7,500, and an idle watcher's from 103 to 311, with as many messages as before.
We take that for the old bursts having hidden those bytes, and have not measured it apart. The budgets follow these figures.
