# A repeated undo skips work of a busy agent

Area: Undo

**Found by** a tester of the clients' fixes. The repeat left what was landed while the first try was worked out. My own fix had caused it.

**Cause.** It started the rest at the first undo's stamp, which is later than its cut. I had taken that gap for harmless.

**Fix.** An age is counted from that stamp, and a time is left alone. Only an undo that its own filter would choose still starts after itself, and has that gap.

**Test.** `checks/bugs/tests/undo/repeated-undo-since-skips-no-work-of-a-busy-agent.py`.

**Cost.** None.
