# Causes of bugs: large text

A large file is read in ranges, changed in parts, or stored as a blob. Each is a second path, which small tests never take.

## A ranged read knew less than a whole one

It used the first release's call, which has no credits, traces or held changes. One cause gave four bugs.

- [A change that is held in a large file can be decided](../bugs/a-change-held-in-a-large-file-can-be-decided.md)
- [A kept change keeps its move of a large file](../bugs/a-kept-change-keeps-its-move-of-a-large-file.md)
- [Edits of a large file can be undone](../bugs/edits-of-a-large-file-can-be-undone.md)
- [Nodes name the same authors in a large file](../bugs/nodes-name-the-same-authors-in-a-large-file.md)

## A large edit is a chain of parts

Code that took one part for the edit dropped the others, or took them for someone else's lines.

- [A large edit that is kept is not called dropped](../bugs/a-kept-large-edit-is-not-called-dropped.md)
- [Keeping a side removes all the parts of its rival](../bugs/keeping-removes-all-parts-of-a-rival.md)
- [A large held edit can be kept](../bugs/a-large-held-edit-can-be-kept.md)

## Limits did not add up

Each piece of an answer or an operation had a bound, but their sum had none, or the bound counted the wrong thing.

- [A conflict that is larger than one frame can be decided](../bugs/a-conflict-over-one-frame-can-be-decided.md)
- [An undo on a hot file is well formed](../bugs/an-undo-on-a-hot-file-is-well-formed.md)
- [A large undo at level 0 saves nothing malformed](../bugs/an-undo-at-level-0-is-well-formed.md)
- [An import takes text of many lines](../bugs/an-import-takes-text-of-many-lines.md)
- [Imported text of many lines is searched, or named](../bugs/text-of-many-lines-is-searched.md)

These cases are examples. The index has [all of this area](../bugs/README.md#large-text).
