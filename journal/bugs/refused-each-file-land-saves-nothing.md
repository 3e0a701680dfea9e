# A refused land with `each_file` saves nothing

Area: Clients

**Found by** a tester of clients. The land was refused for an edit in a protected path, but its moves and deletes had landed.

**Cause.** Those go as a change of their own, which was sent before any node had seen the rest.

**Fix.** The rest is staged first, so its refusal comes before anything counts.

**Test.** `checks/bugs/tests/clients/refused-each-file-land-saves-nothing.py`.

**Cost.** None that is known.
