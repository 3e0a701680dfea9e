# `resolve --once` finishes behind a closed pipe

Area: Clients

Found by a tester of the manual's caveats. Piped into `head`, it stopped part-way with status 0.

**Cause.** A closed pipe ends every command quietly.

**Fix.** With `--once`, it stops only the printing.

**Test.** `checks/bugs/tests/clients/resolve-into-a-closed-pipe-is-no-success.sh`.

**Cost.** None.
