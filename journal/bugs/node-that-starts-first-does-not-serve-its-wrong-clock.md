# A node that starts first does not serve its wrong clock

Area: Keys

**Found by** a tester of the core. After a power cut, the first node back went by its wrong clock for up to 20 s. An expired key landed a change.

**Cause.** Its comparisons had backed off while it was alone, and serving did not wait for one.

**Fix.** A node compares every second until enough others answer, and once more before it serves.

**Test.** `checks/bugs/tests/keys/node-that-starts-first-does-not-serve-its-wrong-clock.py`.

**Cost.** A start takes up to a second longer while some nodes are silent.
