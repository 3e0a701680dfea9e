# A stalled witness keeps a change in doubt

Area: Whole changes

**Found by** the maintainer, while tracing a script that failed now and then. One witness's disk stalled, and a conditional change's condition then failed.
The change, its rivals and all backups waited for that disk.

**Cause.** There were two. If the first witness had sealed a `Publish`, the second followed it only within about a second, and otherwise refused for good.
And if both refused, the `Void` needed both refusals to be saved, which the stalled one could not do.

**Fix.** A witness that ends an attempt first asks the other for its word. It publishes what the other has sealed.
It voids what the other refuses, if the driver has first said that it has stopped asking. Without that order, a restart could make the other forget its refusal and publish.
A promise to publish does not count until it is sealed, as a failed seal lets the driver void.
I first took the second cause for a matter of two faults, and meant to keep it out of the script. The nodes' logs showed that the stalled disk alone does it.

**Test.** `checks/bugs/tests/whole/stalled-disk-and-a-slow-driver-leave-no-change-in-doubt.py`, which failed 3 of 4 runs without the fix,
and `checks/bugs/tests/whole/stalled-refusal-leaves-no-change-in-doubt.py`, which failed 2 of 5.

**Cost.** One or two calls for each attempt whose driver is silent, in each round until it ends.
