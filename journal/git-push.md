# Git as a client

**The problem.** Agents, editors and CI speak Git, and Git could neither push to ogv nor see its branches. A team that tried to move a real project stopped there.

## Who takes the push

| Option | Why not |
|---|---|
| A Git server in the nodes, or a hook on the mirror | It lacks the pusher's key. And Git refuses an old base for main before any hook runs. |
| A helper that also fetches | Each clone would work out the history, and two would differ in their ids |
| **Stock Git from the mirror, and a helper that only pushes** | Chosen |

The helper is a program of ten lines that starts `ogv`. A second binary with the code would link everything twice, and `cargo install` makes no links.
It reads the clone by running `git`, as only that can read a partial clone.

## One copy of each line

This is the design of 0.6. Since then a push [goes on from the last](further-pushes.md), and closes after it saves.

A push is the difference from its base, and takes the place of its pusher's last. Nearly all the work went into never having two copies.

**The close goes first, in a call of its own.** The plan was one call for the close of the old push and the new work. But a call can be saved in part, and a merge can come between.
Now the close waits for merges and fails if one has won, and only then is the work sent. The price is a round trip, and a branch that is empty if the helper dies in between.
So the work is signed, and the key's paths are checked, before the close.

**A commit's id is not enough.** We meant to know a repeat by the label with its tip. An amend or a rebase onto a lagging mirror gives it a new id. Two copies of a plain edit clash, which is safe, but a list takes both.

| Option | Why not |
|---|---|
| Know a commit by its author and date | Agents commit twice in a second |
| Refuse if the same key has changed the file since the base | One key in several worktrees could no longer push from any base |
| **Refuse an entry that the same key has put there since the base** | Chosen |

The random test then found the other order at its eleventh seed: the entry waits on a branch, and its amended commit lands first. So a push that adds to a list also looks at its key's open branches.
That costs the nodes a look at every open branch, which no other push does. The first version paid it in every push, to tell Git which names exist. Now it asks only about the clone's own names.

**A tip's id is not enough either.** A push named only its tip. So when a colleague pushed an earlier commit of it, or went on from one, nothing knew that commit, and a list got its entry twice.
An operation has no room for a label for each commit. But two histories that share a commit share its ancestors, so a push names its oldest commits too: one, unless it has merged several lines of work.
The first version asked for a branch's merges twice for each earlier push, where once had been too often already. A push of 30 commits then made 86 writes in place of 57, and the test that kills it at each write never ended. It now asks once for each name, and makes 29.
A merge is not counted among them, or two branches that begin after one `git pull` would refuse each other.

**A pick by another key** has a new id and a new signer, so the list got its entry twice. But Git keeps the commit's author, and changes only its committer. A push with such a commit is refused for anyone's equal entry.
It also has a label for that author, by which the original finds it if that is pushed second. Two authors who each write the same entry still get two. A pick with `--reset-author` is a commit of one's own.

A push that had no answer can also arrive after a later one from another clone. Nodes already refuse late work that would displace anything, but an entry displaces nothing. So they refuse a late push beside any newer one.

**Two pushes can cross.** We had taken that for rare. With `regional` placement and 60 ms between regions, two clones that pushed at once both succeeded, and the branch had each entry twice. After a partition main did too, as each clone sent its own kept merge again.

| Option | Why not |
|---|---|
| Ask every region before a push reports success | It costs each push a round trip, and does nothing in a partition |
| Hold the later push when the branch is laid | It changes what stored work means |
| **The gate merges no push that has a rival** | Chosen. It sees every merge, and a push mends the branch. |

Numbers alone do not show a rival, as one side may have pushed twice. So a push that rests on the branch's own work says so in the label `git.kept`, and any other open push of that key is a rival. Of merged work, only the name's last merge is looked at.

**Git is told the true tip,** from the label, and not the clone's tracking reference. With that, Git says "up to date" of a branch that another clone has replaced. And it is told none if the last work is another's, or Git would refuse the very rebase that the hint asks for. Nor is a clone that has never pushed that name, as it may go on from the mirror's commit.

## The time of a push

By `benches/git-push.py`, with 150,000 files and 1,000 open branches. These are medians of 11 in ms, from a build without full optimisation, on three cores of a busy machine.

| Command | One machine | Round trips of 60, 100 and 150 ms |
|---|---|---|
| `ogv land` | 228 | 309 |
| `ogv land PATH` | 51 | 107 |
| `git push` to main | 149 | 658 |
| `git push` to a new branch | 130 | 389 |
| `git push` in place of that | 135 | 439 |
| Git's own push, to a local disk | 134 | |

The aim was three times a land, and a push to main takes 0.7 and 2.1 times. It is six times a land that names its file, which waits for one round trip between regions.
A trace shows that a push to main waits for eight: it asks every group what it has, saves the work, asks again, saves the merge's parts, and then waits four for the claim and its gate.
As a claim on main that is withdrawn when stale, it would need about three. That takes a second way to follow an old base, so we kept the branch. Where a land's scan is quicker than here, the aim is missed between regions.

## Branches in the mirror

A branch's commit has other trailers than main's. With `Ogv-Token`, an import would pass over a branch that Git has merged, as an export that comes back.

The mirror finds changed branches by listing all, and then rests for ten times as long as that took. Following the log would be cheaper, but merges are not in the branches' log, so it would need the list too.

| With 1,000 open branches, and 22 pushes in half a minute | Main alone | With branches |
|---|---|---|
| The first round | 0.3 s | 3.9 s |
| Lag of main; of a branch | 0.20 s | 0.21 s; 0.25 s |
| The mirror's processor time | 0.27 s | 0.78 s |
| The nodes', pushes and idling included | 3.0 s in 31 | 4.6 s in 35 |

Under a load the list is made as often as its rest allows, which was not measured. A branch's lag then grows with the number that are open.

## A real history as pushes

A tester replayed 204 commits of this project as pushes from three clones in three regions: 155 to main and 49 through branches. For 92 of them the clone did not fetch first.
The mirror ended with the same 4,657 files, with no conflict, and `verify` passed. A test's key file was refused, rightly, and left out.

A second tester, a model that wrote none of this, replayed the last 240 first-parent commits of the Python project Click (`4ffa1ef3` to `fb0a8e1a`), of which one is empty. They came from a full, a shallow and a blobless clone and a worktree, to three regions.
109 went to main and 130 through a branch and the queue, 42 of those after an amend. 55 had an old base, 71 pushes were killed and made again, 44 were repeated after they had landed, and a node was killed six times.
After each commit the mirror had Click's own tree id. No branch or conflict was left, and `verify` passed.
