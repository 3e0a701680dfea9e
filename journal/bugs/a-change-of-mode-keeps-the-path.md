# A change of mode does not cost a file its path

Area: Decisions

**Found by** a tester of undo. A held edit of a link could never be kept while another file waited for the link's path. A plain change of mode was held for the same reason.

**Cause.** Of two files at one path, the one whose name has the earlier stamp wins. A new mode is a new name, so the file would have lost to the one that waited, and its claim was not published.

**Fix.** If another file waits for the path, the new name goes in a part of its own, with the stamp of the name that it replaces.

**Test.** [`link-decision-ignores-a-path-conflict.py`](../../checks/bugs/tests/undo/link-decision-ignores-a-path-conflict.py), `crates/client/tests/lines/paths.rs`.

**Cost.** One list of conflicts for each change of mode, and one more operation if a file waits. Not measured.
