# Keeping all spares lines that an earlier decision kept

Area: Decisions

Found by a tester of clients. A working copy landed twice without a sync after its held land had been kept. `--all` then removed the kept lines, and
keeping the last land dropped the one before it.

**Cause.** Held edits that are built on one edit are joined, and a line of that edit which one of them lacks counts as deleted. But of a settled edit,
a side has only the hunks that it is built on. That joining was new since 0.2.0. And a land was tied to the copy's earlier ones only through an edit
that was still held.

**Fix.** Only the lines of open edits count so. What a side has deleted of a settled one is in its base. A land is also tied to those that are built
on the same settled edit.

**Test.** `checks/bugs/tests/decisions/keep-all-spares-lines-that-an-earlier-decision-kept.sh`.

**On the way.** Nothing failed.

**Cost.** None: it is the client's planning.
