# An asynchronous watch delivers however often it is polled

Area: Clients

Found by a tester who tried public bug reports. Polled 15 ms at a time, a watch gave nothing.

**Cause.** Each cancelled step stopped the look, and the next began anew.

**Fix.** The watch keeps its look as a task, which ends with the watch.

**Test.** `checks/bugs/tests/clients/polled-async-watch-delivers.py`.

**Cost.** None.
