# A change that is kept on both sides of a cut

Area: Whole changes

**Found by** a tester who checked a record of requests. Both sides of a `regional` cut kept a held change with a new file. If one then undid that, the change was split after the heal. If one moved the file, it was there twice.

**Cause.** Each decision makes the file anew, with an id of its own. Their equal edits of other files count as one, so only a clash over the path shows that there are two.

**Open.** No fix was tried. A node might void the younger of two published decisions that settle one `Create`. But it looks only at open conflicts, and here there may be none.

**Tests.** `checks/bugs/tests/whole/change-kept-on-both-sides-is-whole-after-an-undo.py`, and `change-kept-on-both-sides-has-its-file-once.py` beside it. Both are expected to fail.

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
