# A repeated undo skips work of a busy agent

Area: Undo

**Found by** a tester of the clients' fixes. The repeat left what was landed while the first try was worked out. My own fix had caused it.

**Cause.** It started the rest at the first undo's stamp, which is later than its cut. I had taken that gap for harmless.

**Fix.** An age is counted from that stamp, and a time is left alone. An undo of one's own work first kept that gap, so as not to choose itself.
Now it leaves out just its own tries: the undos by that author, with the last try's message, up to its stamp. Leaving out only the last try would let a third one undo the first.
No label marks an undo on a branch, so there, work from that gap is still skipped if it has the undo's very message.

**Test.** `checks/bugs/tests/undo/repeated-undo-since-skips-no-work-of-a-busy-agent.py`, and `repeated-undo-since-skips-none-of-ones-own-work.py` beside it.

**Cost.** None.
