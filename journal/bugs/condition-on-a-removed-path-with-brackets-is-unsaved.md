# A condition on a removed path is called a pattern

Area: Clients

**Found by** a tester of the clients' fixes. My wider check for patterns had caused it.

**Cause.** Only the newest tree was asked for `app/[id]`.

**Fix.** The tested tree is asked too.

**Test.** `checks/bugs/tests/clients/condition-on-a-removed-path-with-brackets-is-unsaved.py`.

**Cost.** None.
