# Causes of bugs: watches and history

Watches, lists of conflicts and the log are all derived from a set of operations, which has no events and no single order.

## What came and went between two looks was lost

News was the difference between two lists of conflicts. A conflict that opened and closed between them was in neither.

- [A watch tells of a removal that was decided at once](../bugs/watch-tells-of-a-quick-removal.md)
- [A node that catches up tells of the decisions that it missed](../bugs/watch-tells-of-a-decision-after-catch-up.md)
- [A watch tells of an edit that was displaced and dropped unseen](../bugs/watch-tells-of-displaced-and-dropped.md)
- [A watch has each conflict that has opened](../bugs/watch-has-each-new-conflict.md)
- [Lists and notices that were put together from two looks](../bugs/lists-and-notices-between-two-looks.md)

## A list was cut short, and then trusted

Pages, contenders and traced edits all have bounds. Code that built on such a list took it for the whole.

- [A watch tells of every held edit in a crowded conflict](../bugs/watch-tells-of-every-held-edit.md)
- [A watch has every operation of a busy file](../bugs/watch-has-every-operation-of-a-busy-file.md)
- [The widest held change is listed under its contested file](../bugs/widest-held-change-is-listed-under-its-contested-file.md)
- [An author hears of removed lines, however much they have written since](../bugs/removals-are-told-after-a-wide-change.md)
- [A list tells of a held change with all its files](../bugs/a-list-tells-a-held-change-whole.md)
- [A watch goes on after more notices than one answer holds](../bugs/watch-goes-on-after-many-notices.md)

## An author was known only as a signer

Work is also merged, imported, or contested on another track. Indexes by signer left its real author out.

- [The author of a merged branch hears what becomes of it](../bugs/author-of-a-merged-branch-hears-of-a-removal.md)
- [The author of a merged delete has its conflict](../bugs/author-of-a-merged-delete-has-its-conflict.md)
- [`--mine` has each conflict that names an edit of yours](../bugs/mine-has-edits-in-the-tree.md)
- [An author hears that a decision gave his path away](../bugs/author-hears-that-a-decision-gave-his-path-away.md)
- [A watcher hears of a held change that wants his path](../bugs/watcher-hears-that-a-kept-change-took-his-path.md)
- [A log by author lists no commit that they only imported](../bugs/log-by-author-lists-no-commit-that-they-only-imported.md)

## An exact cut did not give one answer

The present time, a cache or the order of arrival leaked into a read that should depend only on its token.

- [An exact list of conflicts stays the same](../bugs/an-exact-list-stays-the-same.md)
- [An exact list of a decided change stays](../bugs/exact-list-of-a-decided-change-stays.md)
- [Replicas list the same conflicts at a past token](../bugs/replicas-list-the-same-past-conflicts.md)
- [Contenders have one order at one token](../bugs/contenders-have-one-order.md)
- [The log of a directory at a tag stays as it is](../bugs/a-log-at-a-tag-stays.md)
- [A rebuilt view told of the past as news](../bugs/a-rebuilt-view-told-of-the-past-as-news.md)

## Stamps are not the order of the tree

Clocks are wrong, retries are stored again, and imports bring old dates. [The log's order](../log-order.md) now goes by when an operation entered the tree.

- [The pages of a log are the whole log](../bugs/pages-of-a-log-are-the-whole-log.md)
- [A time names no later work](../bugs/a-time-has-no-later-work.md)
- [A read at a time outlasts a misdated change](../bugs/read-at-a-time-outlasts-a-misdated-change.md)
- [The log keeps its order after the clocks were ahead](../bugs/log-keeps-its-order-after-clocks-were-ahead.md)
- [A retry does not show as new](../bugs/a-retry-is-not-new.md)
- [A bisection names the commit of imported history](../bugs/bisection-names-one-commit-of-a-merged-branch.md)

## Catching up cost more than the cluster had

After a fault, every watcher worked out its past at once. [One watch for each client](../one-watch.md) describes the design that followed.

- [Watchers catch up without bringing the cluster down](../bugs/watchers-catch-up-cheaply.md)
- [Python's watchers catch up without bringing the cluster down](../bugs/python-watchers-catch-up-cheaply.md)
- [A sync does not trace all that its author has written](../bugs/sync-after-many-rewrites.md)
- [A watch that has ended holds nothing](../bugs/ended-watches-hold-nothing.md)

These cases are examples. The index has [all of this area](../bugs/README.md#watches-and-history).
