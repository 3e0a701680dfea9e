# Work that was refused for good turned up later

Area: Branches and review

**Found by** a tester who checked the record of a load with faults. Work that got "nothing is saved" opened its closed branch again once a crashed node was back. With one slow disk it happened within a single call.

**Cause.** A node asked whether a silent seat might hold an earlier copy only if the key had ended. Every other refusal that depends on the time was passed on as final. So were two that the client makes itself: of late work, and of a kept land whose held change has been decided.

**Fix.** A call says whether an earlier one may have sent its operations (`Saving::is_resent`). For those, and for the repeats within a call, a node makes the same check as for an ended key, and answers `not_confirmed` while a seat may hold a copy.
A seat that is asked first waits for the packs that it has sealed: one that was not slow yet used to be overlooked. A client does not pass on the `invalid` of its first copy once it has sent a second. Before a refusal of its own, it asks a node what became of the earlier copy (`is_given_up`).

The tester proposed to doubt every refusal by the operation's age. Then a first send that is refused in a partition, or just after a crash, would block its outbox until that node is back. Counting `invalid` as the client counts `forbidden` was rejected too: a copy that ended with `behind` stays in that count, so the call could never be refused.

The scripts show the crash. The slow disk and the client's own refusals were fixed from the code, and have no script. [Another page](refused-work-is-sealed-by-no-other-node.md) has two more ways.

**Test.** `checks/bugs/tests/branches/refused-work-never-turns-up-later.py`

**Cost.** A write that is sent again, or posted over HTTP, and that would be refused, stays `not_confirmed` while a seat is out of reach that was heard from 3 s before it was signed, or later. That lasts until the seat is back or replaced, and keeps back that client's later changes. `Saving` has two more fields.
