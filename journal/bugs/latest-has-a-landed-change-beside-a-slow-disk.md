# A complete `latest` lacked a change that had landed

Area: Whole changes

**Found by** a tester of whole changes, in the record of a load. With one slow disk and unequal distances, a tag or a complete `latest` lacked a change to several files that another region had just acknowledged.

**Cause.** A driver answers once its view has the witness's `Publish`. If it has voted for that pack, it knows it to be saved before the witness does. But a seat's word assumed that none of its own packs is acknowledged before it knows.
The witness and the slow seat were then a majority without it.

**Fix.** A seat's reports say whether it has synced a `Publish` that it does not know to be saved. Its word then counts only with its own packs. If they stall, nothing waits for them, but clients' answers are incomplete while a seat is out of reach.

The tester proposed that the driver wait for the witness's answer. That is simpler, but gives most changes a third round trip.

**Test.** `checks/bugs/tests/whole/latest-has-a-landed-change-beside-a-slow-disk.py`, and for the stall `backups/backup-has-a-landed-change-beside-a-stalled-disk.py`.

**Cost.** `latest` may wait for a `Publish` that is being saved. A report has one more byte.
