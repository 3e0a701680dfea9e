# A replaced machine returns, and vouches for its old disk

Area: Backups

**Found by** a tester of nodes. With one seat down, a machine with an empty disk took another's place, and saved a file. Both holders stopped, and the first machine came back with its memory. A complete answer lacked the file.

**Cause.** Its tally could not know of the other machine, and neither did the seat that had been down.

**Fix.** A blank seat with no tally, in a group that has begun, votes only once it has met every seat. Any of them then fences the first machine. [One form is left](../restarting-without-a-seat.md#what-is-left).

**Test.** `checks/bugs/tests/backups/replaced-machine-that-returns-vouches-for-no-old-disk.py`. It used to need the save, and now takes a refusal too. Also `resuming.rs` in the store's tests.
Two tests in `replication.rs` empty a disk beside a missing seat. Their machines now keep their memories, and they assert what they did.

**Cost.** A group with one seat down and another on a new machine with an empty disk takes no writes until the first is back or replaced. Under 0.6 it wrote on.
