# Held changes leave no list entries

Area: Whole changes

**Found by** a tester who checked a record of requests. Two changes were held, one on top of the other. A node kept the changelog entries of both, and so split them. Version 0.2 did not.

**Cause.** [An earlier fix](an-entry-on-a-remade-one-lands.md) lets bots decide a held change's conflict if no claimed edit waits in it. A loose entry is never claimed, even if its change is held.

**Fix.** A bot leaves a loose edit alone unless its change is published. With `regional` placement the change must also be whole, as a node is otherwise about to void it, and at a heal a node first finishes voiding.

**Tests.** `checks/bugs/tests/whole/held-changes-leave-no-list-entries.py`, and `voided-changes-leave-no-list-entries.py` beside it.

**Cost.** A bot reads the operations of the edits that wait under a change, and with `regional` placement of all that wait. Not measured.
