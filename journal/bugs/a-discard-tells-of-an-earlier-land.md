# A discard tells of an earlier land

Area: Working copies

Found by a tester of working copies and Git. `sync --discard` sent an interrupted land, and said "Already up to date".

**Cause.** The result of sending it was dropped.

**Fix.** It is reported, with a warning that names `ogv undo`. The land must be sent, since it may be saved already.

**Cost.** None that is known; not measured.

**Test.** [`discard-tells-of-a-land-it-sends.sh`](../../checks/bugs/tests/copies/discard-tells-of-a-land-it-sends.sh).
