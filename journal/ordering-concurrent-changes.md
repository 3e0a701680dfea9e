# Ordering concurrent changes: what four other systems do

## The problem

Every replica must turn one set of operations into one tree, with no leader and no agreed order of arrival. Edits that
touch must not be blended, the tree must always be plain text that a build can use, and an edit that turns up late must
cost little. Our answer: an edit spends named gaps; two edits contend when they spend the same one; edits are ranked by
depth on their track, then decisions first, then stamp, then id; the losers are held and named in a conflict.

This page sets that rule beside four published ones. It is a reading of their documents. None of them was run.

| | What is ordered | Two changes at one place | What a reader sees meanwhile |
|---|---|---|---|
| Pijul | Only lines, and only partly | Both are in the graph | A conflicted file |
| Jujutsu | Nothing: snapshots are merged three ways | Both are terms of a stored conflict | A conflicted commit |
| Matrix v2 | The disputed events, totally | One value stands | That value |
| Eg-walker | Characters, totally | Both stay, one after the other | The blend |
| ogv | The edits of one track, totally | One applies and one is held | One side's text, and a conflict beside it |

## Pijul

A file is a graph of lines that only grows. A line is identified by the hash of the change that added it and its position
in that change, and deleting it relabels an edge. Any two changes either commute or one depends on the other, so there is
nothing to rank. Two insertions with no order between them are a conflict, and so is an insertion into a deleted block.
A conflict is between changes, and another change resolves it. [1, 2, 3]

**We take** identity from the change and not from the text (a gap is an edit and an index), dependencies that follow what a
change touches, and resolutions that are ordinary changes. Line authors then need no search.

**We differ** because a graph with a conflict in it is not a file. Hundreds of agents read a hot file while it has open
conflicts, and each needs text that somebody wrote. So we pick a side, which takes a ranking. We also name gaps and not
edges between lines, which turns every kind of clash into one test: was a slot spent twice? The price is that a new edit
can take an applied one out of the tree, which never happens in a graph that only grows.

## Jujutsu

Commands take no lock. Each starts from one view of the repository and always commits; the next command finds several heads
in the operation log and merges their views three ways. [4] A conflicted commit stores an odd number of trees, read as
A + (C − B) + …, with equal terms cancelled, and its content is merged when it is needed. When all sides make the same change
it counts as resolved. The documentation says that this loses information: rebasing onto the same change and back drops it. [5]

**We take** writes that concurrency never refuses, and conflicts as values on which work can continue.

**We differ** in two places. A merge of snapshots runs a diff, so replicas would agree only while their diffs did, in every
release. Our clients diff once and sign the hunks. And we never fold equal changes into one. The copy is held quietly, and
becomes an open conflict once anything spends the gaps of its applied twin, so backing out one copy cannot lose the other.

## Matrix state resolution, version 2

The closest relative. A pure function takes the states of the forks, sorts the disputed events, and applies each that is still
allowed. Events that remove rights go first, in a topological order with ties broken by the sender's power, timestamp and id.
The rest are sorted by the power-levels event that they descend from, then timestamp, then id. An event that passes
overwrites its key; one that fails is ignored. [6]

The proposal explains what went wrong in version 1. It ordered by a depth that the sender claimed and that a server without
the whole graph could not check. It also judged an event without the earlier events of its fork. An innocent event that pointed
far back could then reset a room to old state. [7] Version 2.1 later changed the starting state and widened the disputed set again. [8]

**We take** the shape (sort, then apply what still fits), a clock used only to break ties, an id as the last resort, and a version
on the rule. We also take the lesson about forks: an edit is applied with everything that it needs, or not at all.

**We differ** by going back to depth. Admission demands every parent, so ours is computed and cannot be claimed. We go deepest
first and never overwrite, because our edits build on each other: if an old, shallow edit could win, it would take the whole
later history of those lines out with it. Permissions are checked at admission, so a revocation does not race with edits in
the ranking; the cost is that a cut-off region accepts a revoked key until it hears. And our loser is named in a conflict.

## Eg-walker

The stored form is a graph of plain insertions and deletions by index. Replay sorts it topologically, keeping branches
together, and steps a temporary CRDT back and forward to each event's parents to learn what its index meant. Concurrent runs
at one place are both kept and not interleaved. At a *critical version*, which every other event is wholly before or after,
that state can be dropped. A late event can make such a version stop being critical. [9]

**We take** the graph as the only truth with all else a cache, and a cheap path when nothing is concurrent: an edit whose gaps
are live is applied at once. We take the warning too: a checkpoint is never a cut-off. The Git importer uses a one-sided form of
critical versions to find the commits whose trees it can reproduce.

**We differ** because keeping both sides suits prose with its writers watching, while two rewrites of one statement make code that
nobody wrote. And an index means something only at a known version, so an event must name its whole frontier, and placing a late
one replays what happened since. With thousands of writers there is almost never a critical version. A named gap means the same
in every version.

## What this reading shows about our rule

Computed depth closes Matrix's hole for honest clients only. Depth comes from the deepest parent on the track, and nothing ties
that parent to the gaps spent. One operation can name the newest edit as a parent and spend a gap that died long ago. It then
outranks everything, and displaces all that was built on that gap's first spender. No long private chain is needed. Replicas
still agree and every displaced edit is named in a conflict, so no promise breaks, but it is a state reset by one granted key.

It can also happen by accident, since *any* direct parent lends its depth: the author's previous operation, or a parent that
another file of the same operation needs. An edit built on an old view on purpose must therefore travel alone. The Git importer
does this when a commit clashes with work done in ogv.

## Sources

1. Pijul manual, "Theory": <https://pijul.org/manual/theory.html> (its opening sections)
2. Pijul manual, "Conflicts": <https://nest.pijul.com/pijul/manual:main/SCSV2FNSTQ4FU.DCSAM>
3. Pijul manual, "Why Pijul?": <https://nest.pijul.com/pijul/manual:main/SCSV2FNSTQ4FU.7QEAA> (its opening sections)
4. `jj-vcs/jj`, `docs/technical/concurrency.md`
5. `jj-vcs/jj`, `docs/technical/conflicts.md`
6. `matrix-org/matrix-spec`, `content/rooms/fragments/v2-state-res.md`
7. Erik Johnston, "State Resolution: Reloaded": `matrix-org/matrix-spec-proposals`, `proposals/1442-state-resolution.md` (up to its discussion)
8. "State Res v2.1: An implementer's guide": <https://matrix.org/docs/spec-guides/state-res-2.1> (its opening sections)
9. Joseph Gentle and Martin Kleppmann, "Collaborative Text Editing with Eg-walker", EuroSys 2025; passages on the algorithm in `josephg/egwalker-paper`, `reg-text.typ`
