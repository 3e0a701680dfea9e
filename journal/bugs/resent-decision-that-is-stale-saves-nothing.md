# A resent decision that is stale saves nothing

Area: Clients

**Found by** a tester of clients. An unconfirmed decision was sent again after its line had changed. It opened a second conflict, and listed a removal that had not happened.

**Cause.** A repeat never asked to be refused, as its first copy may have been saved.

**Fix.** It asks whether any node has that copy, and if none has, it is sent on its first condition. If that cannot be told, it may still be held. A held decision lists nothing as removed.

**Test.** `checks/bugs/tests/clients/resent-decision-that-is-stale-saves-nothing.py`.

**Cost.** Two more calls for such a repeat. A signed change is stored in format 2, which records the condition. Format 1 is still read.
