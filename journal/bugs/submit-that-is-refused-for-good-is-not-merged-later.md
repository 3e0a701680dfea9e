# A submit that is refused for good is not merged later

Area: Clients

A tester of known issues delayed a submit's last request while the branch gained work. The repeat was refused for good, and the first try then merged.

**Cause.** The client forgot the unanswered merge and told no node. A merge passes the gate even if its branch has gained work, so nothing kept a late copy out.

**Fix.** The client gives the merge up at the nodes first. Each seat then seals no copy of it. Sending the old merge again was no way out, as it may have work that was undone since.

**Test.** [`submit-that-is-refused-for-good-is-not-merged-later.py`](../../checks/bugs/tests/branches/submit-that-is-refused-for-good-is-not-merged-later.py).

**Cost.** One more call for such a repeat, which fails with status 75 while a seat that may hold a copy is down. Seats remember this in memory, for the last 65,536 refusals.
