# Every change is in the log

Area: Keys

Found by a tester of guards. A claim that named an empty part as its first attempt changed a file, and `ogv log` did not list it.

**Cause.** The log lists a change by its first attempt, and admission took any claimed operation for one.

**Fix.** `first` must be a claim that is a first attempt, with that stamp, and no attempt of that change may have landed.

**Test.** [`every-change-is-in-the-log.py`](../../checks/bugs/tests/keys/every-change-is-in-the-log.py).

**Cost.** A later attempt costs a look-up for each earlier one.
