# An author hears that a decision took back his removal

Area: Watches and history

**Found by** a tester of clients. A keep overruled a landed removal of lines, delete, move or change of mode. Its author heard `contested`, and then nothing, as if he had won.

**Cause.** A node told only the writers of the lines that a decision takes out.

**Fix.** It also tells `removed` to a rival of the settled edits whose removed line comes back, as it was or rewritten, or whose path or mode is changed again, and to whoever had deleted a file that the decision restores. A decision that only restores a file says so in `ogv.ousts`, as it would look like an undo.
The outcome of such an edit stays `applied`, like that of one whose lines a decision removes: it was in the tree, and was replaced by someone who had seen it.

**Test.** `checks/bugs/tests/watches/author-hears-that-a-decision-took-back-his-removal.py`, `checks/bugs/tests/watches/only-the-loser-of-a-decision-hears-removed.py`.

**Cost.** A node looks at the lines that a decision's subjects and their rivals remove. Not measured.
