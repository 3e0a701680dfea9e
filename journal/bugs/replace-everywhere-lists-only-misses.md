# Replacing everywhere lists only the places that it missed

Area: Clients

Found by a tester of agents' connectors. With a new text that kept the old line, `left` named each place as missed.

**Cause.** A place counted as missed if none of its lines was the change's own.

**Fix.** A place is also done if the change made a gap beside it.

**Test.** `checks/bugs/tests/clients/every-lists-no-changed-place-as-missed.py`.

**Cost.** None.
