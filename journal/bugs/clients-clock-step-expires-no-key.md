# A step of a client's clock expires no key

Area: Keys

**Found by** a tester of clocks and partitions. A slow clock was set right between a read and a land. The change was stamped a day ahead, and a good key was told that it had expired.

**Cause.** The client added its last correction to the time of day.

**Fix.** It reads the time of day once, and counts on by `CLOCK_BOOTTIME`, which cannot be set and counts a suspension.

**Test.** `checks/bugs/tests/keys/clients-clock-step-expires-no-key.py`.

**Cost.** A virtual machine that was frozen stamps by the time of its freezing until its next answer, as if it had signed just before.
