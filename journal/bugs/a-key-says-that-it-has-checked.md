# Any key can displace old work by saying that it has just checked

Area: Keys

**Found by** reading the code. A tester of guards then displaced a line that had landed 5 s before.

**Cause.** A node skipped its check for stale edits on the sender's word. No client of ogv's gives that word for an ordinary edit any more.

**Fix.** Only an admin is believed, who may skip every check anyway. Tests stage their races so.

**Test.** `checks/bugs/tests/keys/key-that-says-it-has-checked-displaces-no-work.py`.

**Cost.** None.
