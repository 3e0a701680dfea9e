# A close over HTTP that loses to a merge fails

Area: Branches and review

**Found by** a reader of the code. A close and a rejection each got the status 200 after the merge had landed.

**Cause.** The check was in the client's own calls, which a posted operation does not pass.

**Fix.** HTTP makes the same check for each saved act.

**Test.** `checks/bugs/tests/branches/http-close-that-loses-to-a-merge-fails.py`.

**Cost.** Each posted operation is decoded once more.
