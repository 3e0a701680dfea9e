# Causes of bugs: branches and review

A [branch](../../docs/branches.md) is laid over main by its reader, and merged through a gate on the nodes.

## Branches had their own decisions and undo

They were written as three-way merges of text, beside main's planner. So they lacked main's checks one by one, and each was found again. Keeps now use [main's rules](../moves-between-files.md). The undo of a branch's work still has its own.

- [A keep on a branch loses a moved line](../bugs/keep-on-a-branch-takes-a-rivals-move-back-at-both-ends.md)
- [A keep on a branch leaves its rival's lines](../bugs/keep-on-a-branch-takes-out-a-rival-beside-it.md)
- [Keeping all on a branch keeps one of two equal lines](../bugs/keeping-all-on-a-branch-keeps-two-equal-lines.md)
- [A stale merged file undoes newer work on a branch](../bugs/stale-merged-file-on-a-branch-undoes-no-newer-work.md)
- [A failed merge tool emptied a file on a branch](../bugs/failed-merge-tool-empties-no-file-on-a-branch.md)
- [An undo on a branch brings back an undone line](../bugs/undo-on-a-branch-brings-back-no-undone-line.md)

## A name or a token did not say which tree

A client kept only a branch's name, and a token named only a cut. So work went to a stranger's branch of that name, and lines read on one tree were written to another.

- [A program joins no stranger's branch](../bugs/program-joins-no-strangers-branch.md)
- [A land after a merge joins no stranger's branch](../bugs/land-after-a-merge-joins-no-strangers-branch.md)
- [The token of a branch's tag reads that branch](../bugs/token-of-a-branchs-tag-reads-that-branch.md)
- [A change that was read on main overwrites a branch's lines](../bugs/http-change-that-was-read-on-main-spares-a-branchs-lines.md)
- [Main lost an edit of a file that was read on its branch](../bugs/edit-of-a-file-read-on-its-branch-is-not-lost-on-main.md)
- [A branch at a tag of main was read as main](../bugs/a-named-branch-is-read-at-a-tag.md)

## Late work kept its early place

A branch's edits are laid in the order of the numbers that their authors gave them. Work that arrived late therefore went ahead of newer work. Nodes now check what it would displace, but [not after a stall](../../docs/known-issues.md#branches-and-review).

- [A stale edit displaced later ones on a branch](../bugs/stale-edit-displaces-nothing-on-a-branch.md)
- [Work that is sent late displaces nothing](../bugs/work-that-is-sent-late-displaces-nothing.md)
- [A late land opened a closed branch again](../bugs/land-on-a-closed-branch-is-refused.md)
- [A late undo on a branch takes no newer work](../bugs/late-undo-on-a-branch-takes-no-newer-work.md)
- [A late file on a branch evicts no directory](../bugs/late-file-on-a-branch-evicts-no-directory.md)
- [Stalled work displaces newer work on a branch](../bugs/stalled-work-displaces-nothing-on-a-branch.md)

## The gate checked something other than what landed

The gate predicted a merge's result, and reviewers saw a report. Where either left something out, such as a note or the order of entries, that reached a protected path unreviewed.

- [A merge cannot reorder a protected file](../bugs/merge-gives-the-order-of-lines-that-the-gate-checked.md)
- [A merge publishes all the edits that the gate checked](../bugs/merge-lists-every-edit-that-the-gate-checked.md)
- [A merge makes no move that its review did not show](../bugs/merge-makes-no-move-that-its-review-did-not-show.md)
- [No edit follows a merge's new file into a protected path](../bugs/merge-brings-no-edit-into-its-new-file.md)
- [An approval does not follow a move into a protected path](../bugs/approval-does-not-follow-a-move-into-a-protected-path.md)
- [A rename does not end a rule](../bugs/rename-of-a-protected-directory-is-not-silent.md)

## A word came after the gate had run

A close, a failed test or a new rule could be acknowledged while a merge was already past its check. Each now waits for the merges that are under way.

- [A branch that was closed is not merged](../bugs/branch-that-was-closed-is-not-merged.md)
- [A failed test stops a merge that is under way](../bugs/failed-test-stops-a-merge-that-is-under-way.md)
- [A confirmed rule stops a merge that is under way](../bugs/confirmed-rule-stops-a-merge-that-is-under-way.md)
- [A confirmed rule stops a stalled edit](../bugs/confirmed-rule-stops-a-stalled-edit.md)
- [The queue merges no branch that is rejected or changed during its test](../bugs/queue-merges-no-branch-that-is-rejected-during-its-test.md)

## A file changes its id

A merge, a pick and a move into a protected path each make a file anew. Code that followed ids lost it, and code that followed paths found another.

- [A move into a protected path loses main's edit](../bugs/move-into-a-protected-path-takes-mains-edit-along.md)
- [A pick follows a move into a protected path backwards](../bugs/pick-follows-a-move-into-a-protected-path.md)
- [A pick of a delete removes its own file, and no other](../bugs/pick-of-a-delete-removes-no-other-file.md)
- [A pick writes into another empty file](../bugs/pick-writes-into-no-other-empty-file.md)
- [An undo left a file that had been moved into a protected path](../bugs/undo-follows-a-move-into-a-protected-path.md)
- [An edit that raced a merge followed a move that it knew of](../bugs/edit-that-races-a-merge-keeps-its-path.md)

These cases are examples. The index has [all of this area](../bugs/README.md#branches-and-review).
