# Causes of bugs: whole changes

A change to several files must be in the tree [whole or not at all](../../docs/concepts.md#whole-changes), with no leader to order it. Many of these pages are about designs that have since been replaced.

## A check grew old before the save

An edit is checked, and then saved. A freeze, a queue or a long trial can come between the two, and the edit then displaces work that landed meanwhile. Each step that can wait has to ask how old its check is.

- [An edit that is saved late gives way](../bugs/late-edit-gives-way.md)
- [Stale edits are held after a freeze](../bugs/stale-edits-are-held-after-a-freeze.md)
- [A large edit behind uploads displaces nothing](../bugs/large-edit-behind-uploads-displaces-nothing.md)
- [An edit that is passed on is not sealed after a freeze](../bugs/handed-edit-is-not-sealed-after-a-freeze.md)
- [The long trial of a wide change displaces nothing](../bugs/long-trial-of-a-wide-change-displaces-nothing.md)
- [A node that wakes holds an edit that was in time](../bugs/woken-node-holds-no-edit-that-was-in-time.md)

## Two nodes could end one claim differently

At first a client published its claim, and any node could void an idle one. A partition or a late disk then gave both. [Witnesses](../witnesses.md) replaced that: nothing is voided until those who could publish it have refused.

- [A late void spares a landed change](../bugs/late-void-spares-a-landed-change.md)
- [A stalled publish meets no late void](../bugs/stalled-publish-meets-no-late-void.md)
- [Only a claim's own region takes its publish](../bugs/change-published-beyond-a-cut-stays.md)
- [A change that fails over in a cut stays](../bugs/change-that-fails-over-in-a-cut-stays.md)
- [A stalled publish gives way](../bugs/stalled-publish-gives-way.md)
- [One stalled disk leaves no change in doubt](../bugs/one-stalled-disk-leaves-no-change-in-doubt.md)

## Mending a split afterwards did not work

With `regional` placement both sides once published rivals, and nodes voided the losers after the heal. They judged from half-arrived backlogs, and each repair split something else. Claims now meet in one home region.

- [One of two rivals survives a heal](../bugs/one-of-two-rivals-survives-a-heal.md)
- [The winner of a cut is not voided](../bugs/winner-of-a-cut-is-not-voided.md)
- [A change is whole after losing a path](../bugs/change-is-whole-after-losing-a-path.md)
- [A change that is built on a voided one is whole](../bugs/change-on-a-voided-one-is-whole.md)
- [A change is whole while a third region is down](../bugs/change-is-whole-while-a-third-region-is-down.md)
- [A decision just after a heal splits a later change](../bugs/decision-just-after-a-heal-splits-a-later-change.md)

## A new file and a directory's move never touch

They share no file, so neither saw the other. Clients looked for each other's work, and gave up when a region was silent. A move now leaves a [note](../notes-for-directory-moves.md), which the rule itself obeys.

- [A new file stays behind a move on the other side of a cut](../bugs/a-new-file-across-a-cut-stays-behind.md)
- [A new file follows a move that is landing](../bugs/a-new-file-follows-a-landing-move.md)
- [A new file follows a move while a region is silent](../bugs/a-new-file-follows-while-a-region-is-silent.md)
- [A new file follows a move as a cut begins](../bugs/new-file-follows-a-move-as-a-cut-begins.md)
- [A directory move that is kept counts as one](../bugs/a-kept-move-is-a-move.md)
- [A directory move with `--each-file` is recorded](../bugs/an-each-file-move-is-recorded.md)

## List entries were kept by copying

Bots and nodes used to keep a held insertion with a decision of their own. That copy outlived its change, or came twice. An [entry](../entries.md) is now an edit that cannot conflict.

- [A list entry that a node has kept outlives its voided change](../bugs/voided-change-leaves-no-kept-list-entry.md)
- [A list entry is not doubled between attempts](../bugs/list-entry-is-not-doubled-between-attempts.md)
- [A busy list holds a change](../bugs/busy-list-holds-a-change.md)
- [Held changes leave no list entries](../bugs/held-changes-leave-no-list-entries.md)
- [A list entry stays above one that a node has kept](../bugs/list-entry-stays-above-a-kept-one.md)

## The client was told less than the truth

A call can be sent twice, and one copy's refusal was passed on as the outcome of the change.

- [A refused conditional change never lands](../bugs/refused-conditional-change-never-lands.md)
- [Two senders both hear that a change has landed](../bugs/two-senders-both-hear-landed.md)
- [A conditional change that was kept is not called unsaved](../bugs/kept-conditional-change-is-not-called-unsaved.md)
- [A forwarded change was refused, and saved](../bugs/forwarded-change-was-refused-and-saved.md)
- [A saved change gets no final error](../bugs/saved-change-gets-no-final-error.md)

These cases are examples. The index has [all of this area](../bugs/README.md#whole-changes).
