# A list's entry is an edit that cannot conflict

## The problem

An insertion in an `.ogvrules` list used to be an ordinary edit with three repairs around it. A client made it again if it was stale, a node decided its conflict if it was held, and a change left it out of its trial.
Each repair was one more operation, which could be late or doubled. Nine known issues came of that. Above about ten changes a second some ended held for the list alone. An entry beside a held one waited with it.
A node's copy of an entry outlived the change that the entry belonged to.

## The options

| Option | Why not |
|---|---|
| More repairs | Mending these one at a time had brought new ones. |
| An entry does not spend its gap, but needs the gap's maker | It is still held with a held neighbour, which was half of the bugs. |
| Each entry is a small file inside the list, with gaps of its own at both ends | Two gaps would stand between two lines. Every view, image and client assumes one. |
| **An entry spends nothing and needs only its file. Lines are ordered by the line that each hangs on.** | Chosen. [The rule](../docs/reduction.md#entries) gives the old order where there are no entries, so stored digests stay. |

A track that has had no entry splices as before. It pays three bytes for each edit, and one look-up for each insertion. That was not timed. An image of such a file keeps nothing more.

## What was chosen on the way

- **Turns have 64 bits.** A stamp may be 2⁶⁴ − 1, and counting on from there must not saturate. Capping the stamp at 2⁶³ does what 128 bits would.
- **A client names the maker of the gap above its own,** and not the edit with the latest turn. That is enough to stand below all that it saw there, and every view has it already.
- **An entry numbers a gap that it does not make.** So all arithmetic on the numbers of gaps and lines is the same for every edit.
- **The last newline.** A line that lacks one should get it for good when an entry goes below it. A claim of its own could add it first, but not for a change that is signed ahead or posted.
  So the same sending has one more operation, which is quiet if another does that first. Where that operation does not stand, [the newline is lent](a-lent-newline.md).
- **A list is not made binary, or a link.** The client refuses. To delete it and create another in silence would change the file's id under a working copy.
- **A blob holds an entry that races with it.** At first it only hid the entry's lines, which lost them in silence. A conflict like `deleted_and_edited` would have needed its own decisions.
  Taking the entry out after the contest makes it an ordinary held edit.
- **No check refuses an entry whose neighbours are gone.** That would be a conflict again. It lands where they were.
- **The rules are read before an insertion is signed,** at most once a minute by `land`, and again if the insertion turns out stale. That is one more read for a short-lived program. Waiting for a refusal would save it,
  but two first entries that raced would then conflict, and no node decides them now.

## What the checks found

| Check | What was wrong |
|---|---|
| Random histories, on rewinding | An entry was recorded as the gap before its neighbour. Digests agreed, and only a side showed it. A rewound track also went on finding sides in the new way after its last entry had gone. |
| A story of a kept rewrite | Sides were cut at each entry within them. Decisions expect one side for each hunk, and a keep lost a line. Such entries are now in both versions of one side. |
| The account of lines, with every file a list | A stale change made a link of a list with an unseen entry. An undo put lines back on the wrong side of an entry, in two ways. An edit that stripped the last newline moved that line below later entries. |
| A script of working copies | An entry beside that of the copy's own held change did not land. |

The account of lines at first passed over two things in lists: the newline that an entry's undo leaves, and the place of a last line that lacks one. [It is now exact about both](bugs/undo-in-stories-of-five-to-twenty-steps.md#the-account).

## Costs

`cargo run --release -p ogv-reduce --example costs lists` adds an entry each millisecond, from reads up to a second old and regions 0, 30 and 75 ms away. These are means of one run on a busy machine, without link-time optimisation.

| Place | Entries | On the track, µs | On the image, µs | Left to the track | Beside a line that is gone, µs |
|---|---|---|---|---|---|
| End | 2000 | 8.5 | 18.1 | 1 | 20 |
| End | 20000 | 12.6 | 58.1 | 1 | 49 |
| End | 100000 | 20.5 | 214.1 | 1 | 58 |
| Top | 2000 | 6.7 | 16.4 | 1 | 44 |
| Top | 20000 | 10.3 | 60.9 | 1 | 449 |
| Top | 100000 | 16.0 | 214.2 | 1 | 2556 |

The image takes all but the first. Its time grows with the list, because it counts its runs for each edit and folds the whole file every 512. It does that for any file, also when the track takes the edit.
An index of its runs would end the first of those.

A search beside a line that is gone climbs the whole chain of a list that grows at its top. A jump pointer in each hunk would bound that, at a cost to every file, so there is none.

On real processes, `ogv bench --shape append` at 1,000 appends a second from three regions landed 9,994 in 10 s, with none held and no decision. The median was 109 ms and the p99 594 ms.
That was one run of a lightly optimised build, with three nodes and all clients on three shared cores, so it shows the rule and not the speed.
