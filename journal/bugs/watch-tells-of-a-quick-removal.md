# A watch tells of a removal that was decided at once

Area: Watches and history

Found by a tester of overload. A watcher whose node was frozen for a second, or restarted, never heard that a decision had removed its lines.

**Cause.** Notices came from the difference between two looks at a file's open conflicts. A conflict that opened and closed between them left none,
and a removal went only to the author who held the slot.

**Fix.** Each look also goes through the operations since the last, and asks the track what each decision among them settled and whose lines it
removed. The client no longer traces the decision.

**Test.** `checks/bugs/tests/watches/watch-tells-of-a-quick-removal.py`.

**Cost.** The head of each new patch of a contested file is read once more. A notice costs the client one more small call, to name a change as its
landing did. Not measured.
