# A draft's `foreseen` is true of its operations

Area: Clients

Found by a tester of agents' connectors. An HTTP draft of a decision foresaw no hold, and its operations were held.

**Cause.** The dry run made a stale plan again, on a copy, and the stale one was signed.

**Fix.** The dry run gives back the plan that it judged, and that is signed. A decision that comes too late gets no operations.

**Test.** `checks/bugs/tests/clients/http-foreseen-is-of-the-draft.py`.

**On the way.** The history check's agents took every draft to have operations, and crashed. They now skip a decision that comes too late, and judge all else as before.

**Cost.** An HTTP program must expect a draft of a decision with no operations. A decision that goes stale between the draft and its post is still held.
