# A link is not restored with a document's lines

Area: Undo

Found by the account of lines, in two stories that each left a link whose target was whole lines.

**Cause.** An undo restored a link just as it had been, although the edit that made it a link stood undone, and its lines were not restored.
And keeping an edit of a deleted link brought the file back without asking whether a link can hold its lines.

**Fix.** Both now make a regular file, as other undos and decisions do.

**Test.** `link-is-not-restored-with-a-documents-lines.py` and `link-is-not-restored-by-keeping-a-documents-line.py` in `checks/bugs/tests/undo`.

**Cost.** None.
