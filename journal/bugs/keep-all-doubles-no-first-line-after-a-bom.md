# Keeping all doubles no first line after a byte-order mark

Area: Decisions

Found by a tester of clients. Two people each added a first line to a file with a byte-order mark. `--all` doubled the old first line, and left a mark
inside the file.

**Cause.** An editor keeps the mark at the start, so each edit wrote the old first line again, without it. Keeping all knew that only of a last line
with no newline.

**Fix.** One rule for both ends: a line that was written again for its mark or its newline stands for the one in the tree. Of the lines that came
first in some version, only the one that does so now keeps a mark.

**Test.** `checks/bugs/tests/decisions/keep-all-doubles-no-first-line-after-a-bom.sh`.

**On the way.** Crediting the old line to its writer in the diff was weighed, but edits that are already stored would still double. So that line is still credited to whoever added above it.
The line that loses its mark first kept its writer, and the nodes refused that: a credit must cover the same text. A wider rule would need a
feature level, so that one line is the decider's, and the README lists it.

**Cost.** None: it is the client's planning.
