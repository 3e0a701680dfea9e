# A branch is read through a lens

## The problem

Every reader had to work on a branch: `cat`, listings, checkouts, searches, `blame`, the checks that a plan makes of its paths, and MCP's memory of what it has shown. All of them were written against the calls that a node answers,
and a node knows only main's tree. The worst fault would be quiet: a call that nobody had thought of, and that answers from main or lands there.

`Client` also had over 300 methods, any of which could sign. It was split first. A `Snapshot` reads and cannot reach the signer or the outbox, and a `Client` derefs to one. That changed only the headers of `impl` blocks, and no name.

## The options

| Option | Why, or why not |
|---|---|
| A `branch` argument on each reader | Each one that forgets it reads main. Not built. |
| Nodes lay the branch | One call for a read, but the work would fall on the nodes that serve main, and a branch's files are on many of them. Not built. |
| **A lens in the transport** | Seven calls are answered from main's answers and the branch's work. Some others pass, by name, and the rest are refused. Main pays one test of an `Option` for each call. |

The lens also looks into each save, and refuses edits of main. So a path through the client that does not know of branches fails, and cannot land on main.

## Choices within it

- **Two calls in turn, and not at once.** A read asks for the branch, and then for main's file exactly at that cut. Asking for both at once would save a round trip. But HTTP makes its edits against the token of a read, so that token must give just the same file again.
- **A read lays only what it must.** A file that the branch does not touch is main's. One whose lines alone change is laid by itself. Only a new or moved file needs the branch's other names.
- **An ended branch is an error, though its state is empty and so equals main.** Otherwise a misspelt name would read main. Working copies use the lenient form, since they must sync after their branch is merged.
- **MCP stays on a branch that it has merged,** until the model switches. Otherwise its next edit would land on main unasked.
- **`ogv branch NAME` does not start an ended name again** without `--new`. A script that polls for the merge would otherwise open the branch anew.
- **A tag says whose tree it names.** So `diff --from v1.0 --to v1.0.1` compares two snapshots, and not two tokens.

## How it is checked

Main is the oracle. A random test changes a branch and main, asks the branch every listing, read, checkout, difference and search in pages of two or three, merges it, and asks the nodes the same. The answers must be equal, down to each line's writer.

## What went wrong

- **A pack's closure is not what its author saw.** An edit rests on the claim that made its file, but need not rest on the step that published that. `pick` read a change at its own pack, found it held there, and refused. One node cannot show this, and the shared cases on three did. A cut that is made from a position now has all that the log lists before it.
- **`applied_to` gave a file back unchanged,** since a work has no edits for main. The next work was then built on the old lines, and held. It now lays the work, and a session numbers its unsent works in order.
- **A work that a decision had dropped was told as applied,** as it was no longer stuck.
