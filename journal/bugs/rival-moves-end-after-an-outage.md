# Rival moves end after an outage

Area: Whole changes

**Found by** a tester who checked a record of clients' requests. Eight moves of one directory were sent again and again during an outage. None had ended 45 s after it.

**Cause.** Each copy of a change got a driver, which outlived its call and made attempts of its own.

**Fix.** A node drives one copy of a change at a time, and repeats wait for it. A driver gives its turn up once its attempt is in doubt, so that a repeat can make another.

Turns alone did not help. Each waiting repeat then made an attempt that lingered for a caller who was gone. So a repeat now gets the answer of an attempt that still lingers.
The winner was then refused with `invalid`, as its last call's remade change landed while it made another. A client now asks by the first form how it has ended.

**Test.** `checks/bugs/tests/whole/rival-moves-end-after-an-outage.py`.

**Cost.** None.
