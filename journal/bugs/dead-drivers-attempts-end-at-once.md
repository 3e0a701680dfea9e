# A dead driver's attempts end at once

Area: Whole changes

**Found by** reading. It was a known issue that the last of hundreds stayed pending for 10 s or more, and changes to several files have stalled for 13 to 90 s when a node died at full size. That this was the cause there is not shown.

**Cause.** A witness took 64 attempts to a round, which is two or three round trips. Those that only waited for the other witness took the same places again. And an error about one, such as its having just been published, gave all the others their full time again.

**Fix.** A round takes up to 1,024, and first those that this seat has not refused. An error puts off only its own attempt.

**Test.** `hundreds_of_a_dead_drivers_attempts_end_within_two_seconds`, in `crates/sim/src/stories/backlogs.rs`. Before the fix, 408 of over 500 were left after two seconds.

**Cost.** A false alarm about a driver can end more attempts at once.
