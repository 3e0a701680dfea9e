# Keeping in a crowded conflict spares the lines beside it

Area: Decisions

**Found by** a tester of overload and limits. With 300 large contenders, `keep` also removed a line that a third author had added beside the rival's.

**Cause.** Held edits ranked above the one in the tree, so its side was omitted, and all that stood there was taken for its lines.

**Fix.** Sides in the tree are served right after those that the read names, and a decision [reads again](a-large-held-edit-can-be-kept.md) if any is omitted.

**Test.** `checks/bugs/tests/decisions/crowded-keep-spares-lines-beside.py`.

**Cost.** A second read for such a decision. Not measured.
