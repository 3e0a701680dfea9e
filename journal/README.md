# The journal

A page records one design decision, with the options that were tried and why one was chosen, or else one [kind of bug](bugs/README.md). Pages are written when the work is done and are not
kept up to date, so their figures belong to the commits that they name, and a later page may replace an earlier design. [The manual](../README.md#documentation) describes the present.

## Start here

| Page | About |
|---|---|
| [Ordering concurrent changes: what four other systems do](ordering-concurrent-changes.md) | Why the tree is worked out from a set, and what four other systems do |
| [The trade-offs that were built both ways](trade-offs.md) | The questions that were built both ways, with the commits of each side |
| [The baseline](baseline.md) | The first whole version, which later ones are measured against |
| [The full run](full-run.md) | What the runs of version 0.1 at full size found |
| [The figures of version 0.1](figures-of-0.1.md) | Every measurement of that release |
| [The figures of 0.2](figures-of-0.2.md) | What that release measured, some of it not measured since |
| [Version 0.2 on separate machines](whole-changes-at-scale.md) | Why it carries a quarter of the load that 0.1 did, and what to try |
| [What the fixes of 0.3.0 cost](what-the-fixes-cost.md) | Both releases in turn, on one machine |

## Why bugs happened

Each area has one page on its few causes, with links to cases. [The index](bugs/README.md) has every case.
A model grouped them by the cause that each case's page states. The groups were not counted, and some cases fit none.

| Area | Its main causes |
|---|---|
| [Decisions](causes/decisions.md) | Lines known by their text, and sides pieced together from several moments |
| [Undo](causes/undo.md) | What an undo could not know, and copies that were not tied to their originals |
| [Whole changes](causes/whole-changes.md) | Races between a check and a save, and judgements made on a partial view |
| [Branches and review](causes/branches.md) | A second implementation of main's rules, and a gate that saw less than the merge did |
| [Working copies](causes/working-copies.md) | Guessing intent from a disk, and held work that lives in two places |
| [Git](causes/git.md) | Two histories that share no identities |
| [Clients](causes/clients.md) | Outcomes that were inferred, repeats, and what a caller had really seen |
| [Watches and history](causes/watches-and-history.md) | Events worked out from two looks, and an order that the repository does not have |
| [Backups](causes/backups.md) | History replayed as if it were live, and losses that nobody noticed |
| [Keys](causes/keys.md) | A key confused with its grant, refusals that were not final, and clocks |
| [The feed and the layout](causes/feed-and-layout.md) | Waiting for what cannot come, and health that was declared too soon |
| [Crashes and limits](causes/crashes-and-limits.md) | Bounds on the wrong quantity, and a fast path that differed from the rule |
| [Large text](causes/large-text.md) | Second paths that only large files take |
| [The web page](causes/web-page.md) | What the page showed, and what it forgot |
| [Checks](causes/checks.md) | Excuses that also let wrong answers pass, and scenes that rested on timing |

## Version 0.7

| Page | About |
|---|---|
| [What 0.7 starts from](what-0.7-starts-from.md) | Which work after 0.6.0 was kept, and why six of its scripts had failed |
| [Disks that may lack the past](disks-that-may-lack-the-past.md) | When a group may speak for the time before its start |
| [The full runs of 0.7](full-runs-of-0.7.md) | The brief's load on separate machines: every run, and where the time goes |
| [The promises of 0.7](promises-of-0.7.md) | Each run of the check, and the one case that broke |
| [Loads that do what users do](true-loads.md) | Three ways in which the benchmark was too kind, and what mending them cost |
| [The convoy of claims](the-convoy-of-claims.md) | What grew when a few views lagged at full size, and the cures that are proposed |
| [No watch replays](no-watch-replays.md) | Stored notices, and a token that is both exact and prompt |
| [One budget for the past](one-budget-for-the-past.md) | Ranks, fair shares in processor time, and what they replaced |
| [One cache, and past texts](one-cache-and-past-texts.md) | Why a steady load grew dearer, and what a checkout of the past costs now |
| [Room for the hot file](room-for-the-hot-file.md) | The costs that followed its open conflicts, and those that still do |
| [Comparing lines](comparing-lines.md) | Why clients stayed at a slow node, and when a window is tight |
| [No search in a decision](no-search-in-a-decision.md) | How a keep finds its rival's other changes on one node |
| [Security that is left](security-that-is-left.md) | Four holes that stay open, and the options that were weighed |
| [Blocks and their company](blocks-and-company.md) | What ids decide in a keep, what text still does, and why most of the trial was left out |
| [Weighing in bytes](weighing-in-bytes.md) | How a node bounds what a client can size, and what admission refuses for the smallest node |
| [A push goes on from the last](further-pushes.md) | What a second push saves, why it closes last, and pushes that cross |
| [Where a file was seen](where-a-file-was-seen.md) | How a working copy tells a sandbox's mask from a delete |

## Version 0.6

| Page | About |
|---|---|
| [What old conflicts cost](what-old-conflicts-cost.md) | Versions that pushed tracks out of memory, and lists that asked every view for too much |
| [A file with thousands of old conflicts](a-file-with-old-conflicts.md) | How a busy file lost its earlier versions, and why some news waits |
| [The figures of 0.6](figures-of-0.6.md) | What was measured with the older, kinder loads |
| [The last full runs](the-last-full-runs.md) | 30,000 a second on 48 machines: the table again, three more causes, and what stands in the way |
| [Where the time goes at full size](where-the-time-goes.md) | 30,000 a second on 24 machines: the limit, the tail, and six costs that grew with the delay |
| [What a full machine waits for](a-full-machine.md) | Too many workers, locks held without a core, and why 20,000 a second is still missed |
| [The door](the-door.md) | Why only new work waits, how sponsors take turns, and what an overload still costs |
| [A door without excuses](a-door-without-excuses.md) | Why the lateness that a node allows goes by how busy it is, and when clients should go elsewhere |
| [Upgrading one region at a time](upgrading-by-regions.md) | Why not a switch of all nodes at once, which calls are frozen, and what was left out |
| [Dissolving a group](dissolving-a-group.md) | Where a retired group's packs go, who checks that they have arrived, and what is refused |
| [Applying in lanes, and decoding once](applying-in-lanes.md) | The serial limit of a view, and why it still keeps its own text |
| [From a client's frame to a saved pack](the-nodes-plain-path.md) | Signatures, a lone edit's short way, the tick, and why threads do not work in rounds |
| [A ledger of the nodes, and the costs that grow with delay](a-ledger-of-the-nodes.md) | Why no stage holds the gap, calls that branch out, and why a change displaces no edit |
| [The client's short way](the-clients-short-way.md) | A plain edit without copies or hedges, faster diffs, and why that gains so little |
| [What a process has already](what-a-process-has-already.md) | The client's ledger, pictures that its agents share, and why its time hardly falls |
| [Backing up only what is new](backing-up-what-is-new.md) | How a base's cut is found without reading it, and what makes a chain |
| [Files that must never be blended](generated-files.md) | Why one hunk over the whole file, and why the root's `.gitattributes` is read as it stands |
| [Moves between files and edits](moves-between-files.md) | Why a second count and not another guess, and how a branch came to decide by main's rules |
| [Keeping a change on one node](locality.md) | Why files that are born together share a shard, and a new one does not join its neighbours |
| [What held up a change when a node froze](stalls-of-changes.md) | Five waits with a fixed limit, and what each cost |
| [Git as a client](git-push.md) | A helper that only pushes, one copy of each line, and branches in the mirror |
| [A cheap conflict](a-cheap-conflict.md) | What a decision used to read, what it reads now, and what was not worth building |
| [The first run on separate machines](short-run-of-0.6.md) | Why twelve nodes cost no more than six did, and how one slow node holds up its region |
| [Counting a decision's lines](counting-a-decisions-lines.md) | Why a keep is refused and not mended, and how seldom |
| [A crowd of rival changes](crowd-of-rivals.md) | Why hundreds of rivals, contended moves and a much-used path stalled nodes, and what still grows |
| [Finding a conflict that has gone](finding-a-conflict-that-has-gone.md) | Why one late decider cost a region many cores, and the list of all conflicts did not |
| [A mirror's first parents are cuts](first-parents-are-cuts.md) | Merges for steps of several commits, and a commit for each branch |
| [Planning from facts](planning-from-facts.md) | Decisions and undos with no reads of their own, and what random stories then found |
| [The time of a build](time-of-a-build.md) | What boxing and link-time optimisation cost and gain, and the small build |
| [What a region keeps of an operation](what-a-region-keeps.md) | The bytes by kind, checkpoints that make way, and what a restart loads |
| [A move in two changes](a-move-in-two-changes.md) | When a keep reads the rival's other changes, and what random stories still find |
| [A decision's dry run](a-decisions-dry-run.md) | How its diff is made on main and on a branch, and when `--merge` is suggested |
| [Who has cut a line](who-cut-a-line.md) | Why the node is asked, what that costs, and what it cannot tell |

## Version 0.5

That release only fixed bugs.

| Page | About |
|---|---|
| [The long runs of 0.5](long-runs-of-0.5.md) | What 14,000 seeds of the simulator found |

## Version 0.4

These replace what the pages below say on the same subjects.

| Page | About |
|---|---|
| [The time of CI](time-of-ci.md) | Which cores were idle, and what now runs side by side |
| [Nodes drive claims, and a witness publishes](witnesses.md) | How nodes land a change, so that no fault takes it back |
| [A change in doubt](a-change-in-doubt.md) | What the rest of a cluster does when a change's driver and a witness fail together |
| [From a pack to a view](from-pack-to-view.md) | What applying an operation costs, and where its disk goes |
| [A held edit has no turn of its own](holds.md) | Why a stale edit needs no announcing |
| [Notes for directory moves](notes-for-directory-moves.md) | How a late file learns of a move |
| [Laying a branch](laying-a-branch.md) | How edits are put over main, merged three ways, and kept in a working copy |
| [A branch is read through a lens](reading-a-branch.md) | How every reader works on a branch, and none reads main in its place |
| [The gate and the queue](the-gate-and-the-queue.md) | How nodes keep unreviewed lines out of protected paths |
| [A list's entry is an edit that cannot conflict](entries.md) | Insertions that cannot conflict |
| [A list is replayed to place its gone lines](gone-lines-in-lists.md) | Where an undo puts a line back among entries |
| [A gone line sticks only while its replacement stands](gone-line-sticks-only-to-what-stands.md) | Why a redone entry keeps its place |
| [A line with no newline keeps its place](a-lent-newline.md) | Why no two lines of a list change their order |
| [Git has one held edit in each file](one-held-edit-of-gits.md) | Imports beside people's work |
| [A decision judges each moved line](moved-lines-in-a-decision.md) | Keeping a side without losing a moved line |
| [The order of the log](log-order.md) | Why each state along the log is a tree to test |
| [A write outlives a region, wherever the seats are](outliving-a-region.md) | What a write waits for with two regions |
| [A client has one watch](one-watch.md) | How notices reach an author through one node |
| [What a watcher has missed](what-a-watcher-missed.md) | Every way into the replay of its files, and how each was ended or bounded |
| [What many nodes cost](many-nodes.md) | Ticks and packs, and the test that counts |
| [The admission window](admission-window.md) | How an overloaded cluster goes on landing |
| [Slow and thawed nodes](slow-nodes.md) | Why one slow node set its region's rate, and how load leaves it |
| [Nodes on a busy machine](busy-nodes.md) | Why idle nodes put work off, and why long work rests in place of a low priority |
| [The calls that a conflict takes](calls-of-a-conflict.md) | Landing and deciding a held edit in three calls |
| [What a change to several files costs](cost-of-a-change.md) | Where the time of a change to several files goes |
| [A change's look comes with its votes](look-by-votes.md) | How a change lands in two round trips, and lets a rival go first |
| [Serving a crowded file](serving-a-crowded-file.md) | What lists, sides and decisions cost where a thousand conflicts are open |
| [One release at a time](one-release-at-a-time.md) | What old releases are owed |
| [The promises at level 5](promises-at-level-5.md) | Every run of the check of promises |
| [The main job on real input](real-input.md) | The main job on a public repository, under faults |
| [The long runs of 0.4](long-runs-of-0.4.md) | What 3.7 million steps of the account and 14,000 seeds of the simulator found |
| [A cheaper client](a-cheaper-client.md) | What the client and the generator cost, and `log --grep` |
| [A mirror that keeps up](a-mirror-that-keeps-up.md) | One commit for a rush, packs, and tags |
| [Reading a long history](reading-a-long-history.md) | `log`, `git at`, `sync` and `clone` beside Git, on 70,000 commits |
| [Serving a request](serving-a-request.md) | The allocator, busy connections, and finding a path |
| [What level 5 costs](what-level-5-costs.md) | This version and 0.3.0 in turn |
| [What cheaper conflicts gain](what-cheaper-conflicts-gain.md) | The rate on one machine, and where it stops |
| [The rate on one machine, after the lean path](rate-on-one-machine.md) | This version and 0.3.0 in turn, and huge pages |
| [The first run of 0.4 on separate machines](first-run-on-separate-machines.md) | Six large nodes against 24 small ones, and a freeze |
| [The full load on separate machines](full-load-on-separate-machines.md) | Every run on 24 machines, and why 30,000 a second does not hold |
| [The plain edit on the node](plain-edit-on-the-node.md) | Local changes that gained nothing |
| [A large tree and a long history](a-large-tree-and-a-long-history.md) | What grows with each: pauses, disk, and the replay of tracks |
| [What a held edit costs a busy cluster](cost-of-a-held-edit.md) | Late deciders, watchers' catch-ups, and a held change's calls between nodes |
| [What a file costs a view](what-a-file-costs-a-view.md) | Cheap loads, names without tracks, and why cold files are still loaded |

## The rule and its formats

| Page | About |
|---|---|
| [Keeping a track reduced](incremental-reduction.md) | How an edit costs only what it changes |
| [An answer for every edit](malformed-edits.md) | What replicas make of nonsense that a key has signed |
| [A second format for operations](operation-format-2.md) | What the first format could not say, and how two formats live together |
| [Claims and holds in the rule](claims-in-the-rule.md) | How a change is whole although reduction goes file by file |
| [A conflict costs its own size](sides-from-the-nearest-lines.md) | Showing one conflict without reading the file's history |
| [The costs of reduction](costs-of-reduction.md) | Images, tracks and both formats, in microseconds |
| [Files as images](images.md) | The compact form in which files are kept and sent |
| [Bundles and the full replay](bundles-and-replay.md) | What a backup holds, and how it is checked in little memory |

## Changes, decisions and undo

| Page | About |
|---|---|
| [Driving a claim](driving-a-claim.md) | Landing a whole change in two calls |
| [A line is the edit that first wrote it](a-line-and-its-writer.md) | What makes two lines the same line |
| [Bringing a line back only once](reviving-lines.md) | Why two decisions cannot both restore one line |
| [Deciding only what was seen](deciding-what-was-seen.md) | How `decide` knows what its user was shown |
| [A merged file that undoes unseen work](merged-files.md) | When a merged file is refused |
| [A ledger of votes for undo](ledger-of-votes.md) | How an undo knows what stands undone |
| [Undo from a trace](undo-by-trace.md) | Undo at a cost that follows the change |
| [Undo](undo.md) | The earlier undo, which read a file's whole history |
| [Making conflicts drain](draining-conflicts.md) | Why conflicts pile up, and the rules that clients once had to follow |

## Storing and replicating

| Page | About |
|---|---|
| [The pack logs](pack-logs.md) | Compressing and syncing small packs |
| [What a pack costs, and catching up](cost-of-a-pack.md) | Fewer wake-ups and packets for each pack |
| [What a pack rests on, and how parents are checked](cuts-and-receipts.md) | Small tokens, and checking parents without a look-up |
| [Making a lost disk and a replaced process safe](incarnations.md) | A node that cannot tell whether its disk is current |
| [Asking what has been acknowledged](asking-for-the-latest.md) | Answers that silently lacked acknowledged work |
| [Global against regional placement](placement.md) | What it costs to survive the loss of a region |
| [A region whose copy is down when it is cut off](stand-ins.md) | Writing on in a region that is cut off |
| [Rival changes that meet at a heal](rivals-at-the-heal.md) | Whole changes that meet after regions were cut off |
| [Agreeing on the layout](one-layout.md) | The one thing on which nodes vote |
| [When saved packs are gone](accepting-a-loss.md) | What a cluster does after a fault beyond its promises |

## Views

| Page | About |
|---|---|
| [Where a view keeps its files](view-storage.md) | Logs of patches, and checkpoints |
| [What an operation of the peak costs](cost-of-the-peak.md) | Why one busy project swamped a cluster, and the cache on disk |
| [The view's table: an LSM tree, a B-tree or memory](the-views-table.md) | Three ways to keep the indexes |
| [Old text: kept in the view, or fetched from the stores](old-text.md) | Whether a region needs each edit twice |
| [Taking in an edit, and large work beside it](taking-in-an-edit.md) | What applying an edit costs |
| [Finding conflicts, and telling their authors](finding-conflicts.md) | The index of open conflicts, and notices in place of polling |
| [Keeping the hot file from taking the cluster](hot-file.md) | One file that hundreds of agents edit |
| [Dealing shards and seats](dealing-shards.md) | Spreading a dead node's reads |
| [Moving a shard](moving-shards.md) | Moving files between nodes under load |
| [Shards that find their own room](moving-shards-unasked.md) | Relieving a crowded or absent node with no operator |
| [Shards by directory](shards-by-directory.md) | Whether files of one directory should share a node |

## Requests, and many machines

| Page | About |
|---|---|
| [Hubs, leaves and ticks](hubs-and-ticks.md) | A feed whose cost does not grow with the cluster |
| [Reading a busy file as it was a moment ago](reading-the-past.md) | Versions of a track, for reads at recent cuts |
| [Draining after a partition](draining-after-a-partition.md) | What a heal costs with each placement |
| [Restarting while a seat is down](restarting-without-a-seat.md) | Why no disk can vouch for itself, and a tally in memory |
| [Small regions, backlogs and filling disks](small-regions-and-backlogs.md) | No leaves up to eight nodes, decoding once, stalls and memory |
| [Followers](followers.md) | The earlier design for large clusters, which hubs replaced |
| [Sharing packets](sharing-packets.md) | What a packet costs on small machines |
| [Overload](overload.md) | Landing as much past capacity as at it |
| [Silent nodes, slow nodes and hedges](silent-nodes.md) | Telling a dead node from a busy one |
| [Nodes as processes](running-nodes.md) | A node's folder, its data and its logs |
| [Plain HTTP against binary frames](http-against-frames.md) | Why there are two protocols |
| [Repeating a signed HTTP request](repeated-requests.md) | What someone can do with a stolen header |

## Working copies, Git and other interfaces

| Page | About |
|---|---|
| [The working copy's index](working-copy-index.md) | A quick `status`, and a sync that can be killed |
| [Landing again before a sync](landing-again-before-a-sync.md) | What a second land is signed against |
| [Syncing whole changes](syncing-whole-changes.md) | Never leaving half a change in a copy |
| [What an import and a land take](what-goes-in.md) | Keeping secrets out of history |
| [Where a short command's time goes](short-commands.md) | Start-up time on the command line |
| [Putting a Git history into one tree](git-import.md) | Branches, merges and their authors in one line of history |
| [Python bindings](python-bindings.md) | One package for blocking code and for asyncio |
| [Python's results: plain data, with sides that come later](plain-results-and-lazy-sides.md) | Results that can be pickled, and cheap lists of conflicts |
| [What an agent has read](what-an-agent-has-read.md) | What an MCP edit is made against |
| [Several conversations on one MCP server](conversations-on-one-server.md) | Subagents that share one key |
| [The web page](web-page.md) | Guarding a page that can sign |
| [Searching without an index to keep](search.md) | Finding a word in every file, at no cost to landing |
| [A million expired keys](a-million-keys.md) | Keeping grants out of memory |
| [Rotating a key, and repairing after a rogue](rotating-and-repairing.md) | Who may take over a key's agents, and what a thief could have gained |

## Checking

| Page | About |
|---|---|
| [The simulator](simulator.md) | Real nodes on a simulated disk, network and clock |
| [Checking the promises from outside](history-check.md) | Judging real processes by what their clients saw |
| [An account of every line](account-of-every-line.md) | Checking what clients sign against what users meant |
| [A second implementation, from the manual alone](second-implementation.md) | Whether the specification says what the code does |
| [Fuzzing, and hostile clients](fuzzing.md) | Input that could end every node |
| [What long runs found in format 2](what-the-long-runs-found.md) | Faults that only many seeds and long runs showed |
| [Planted bugs](planted-bugs.md) | Showing that each check can fail |
| [Evidence that replicas agree](evidence-that-replicas-agree.md) | Fixes taken out, fresh histories, a rebuilt view, and each release's data |
| [Stricter checks](stricter-checks.md) | Excuses that were wider than the manual's |
| [The promises of 0.6, listed afresh](promises-of-0.6.md) | What had no judge, what the new ones found, and the runs with no verdict |
| [Suspected losses](suspected-losses.md) | What came of each suspicion that had no script |
| [Contradictions in the manual](contradictions-in-the-manual.md) | Which side of each was right |
| [The load generator](load-generator.md) | A benchmark that cannot hide a stall |

[`failures`](failures) has the output of each test that failed while bugs were fixed.
Those fixes also have three pages of their own: [hiding keys from tests](hiding-keys-from-tests.md), [the rules of old work on a branch](rules-of-old-work.md), and [what they cost](cost-of-the-fixes-of-0.5.md).
