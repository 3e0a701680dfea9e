# `latest` lacks a change beside two very slow disks

Area: Whole changes

**Found by** a tester of the store's fixes. With syncs of over 2 s on two seats, a complete `latest` lacked an acknowledged change for a round trip. Before the fix for slow disks, no such change landed.

**Cause.** A holder stopped waiting for a stalled `Publish`, and doubted it only while some seat was out of reach. So the stalled seat and its near neighbour made a majority, while only the far seat knew the pack to be saved.

**Fix.** The answer of a seat that has stalled in publishing counts only together with every other seat's, as a recovering seat's does. If one is out of reach, or gives no word for 1.2 s, a majority counts again, and is doubtful.
The doubt now belongs to the answers that made the proof, and no longer to each link's last report. `latest` takes it at the same moment as its cut.

**Cost.** During such a stall, `latest` waits for the farthest seat. It can also be incomplete though every node is up: a tester counted 19 of 781 answers, and none before the fix.

**Test.** `checks/bugs/tests/whole/latest-has-a-landed-change-beside-two-very-slow-disks.py`, and `a_seat_that_has_stalled_in_publishing_is_sure_only_with_every_seats_answer` in the store.
