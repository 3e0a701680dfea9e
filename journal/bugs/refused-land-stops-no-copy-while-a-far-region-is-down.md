# A refused land stopped its working copy while a far region was down

Area: Working copies

**Found by** a reviewer of [an earlier fix](refused-work-never-turns-up-later.md). A first land to a protected path stayed `not_confirmed` for the whole outage.

**Cause.** The refusal was slow, so the client sent a second copy. A node that gets a repeat cannot know that no silent seat had the first.

**Fix.** The client counts the copies that were refused, with or without that doubt. Once all are, the first one's answer stands. The merge queue also sends a new merge as a first send.

**Test.** `checks/bugs/tests/copies/refused-land-stops-no-copy-while-a-far-region-is-down.py`

**Cost.** If any copy of the call ends without a refusal, as when its node crashes, the write still waits for the silent seats.
