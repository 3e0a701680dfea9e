# Claims and holds in the rule

**Problem.** A change to several files must be in the tree whole or not at all, while reduction stays file by file. A model of the rule
had been searched exhaustively at small sizes. It left out where each open edit is filed, and how a step finds a file.

## Everything reaches a file as a patch

A listing, a step and a hold are each a patch with no edits, in the file's own chain. Checkpoints, rewinding and the plain replay then
needed no second kind of input. At first a step's patch named only its claim. A track would then have needed a table from claims to edits that grows with
its history, so the patch names the edits, and each edit counts its own claims' steps. They are counts so that a rewind can take back one of two copies.

A barred edit is the witness of whatever needs it, in the same lists as a stronger rival is. Publishing releases those like any other.

## Where the rule differs from the model

The first two were put into a copy of the model. Every cast of three authors (760,000 states), the deep casts and 4,000 random histories passed, and each
planted flaw was still found.

| Change | Why |
|---|---|
| The `Create` ranks first | An edit that waits can be a `Create`, and a hold makes one wait after the fact, so who may settle it cannot depend on that. Any format-2 edit may. Ranked as usual, a deep drop would then have removed a live file, with no conflict for edits that it never saw. |
| A drop is overruled if what it dropped was taken, and what it keeps is applied | The loser of two opposite decisions must be named in either order. Without the second half, a drop that lost only to a late edit opened again when someone decided the three-way conflict, and that decider had never been shown it. |
| A step `Withdraw` | A second take of a held change creates its files anew, and a new file cannot know that a firm decision made the same choice. The driver can. It also lets a tested change fail without leaving a conflict. It counts only for a claim with no `Publish`, so nobody can quietly take back what has landed. |
| A part's edits are on their track at once | "Once a claim lists it" would make an edit that builds on a part malformed or not by what comes later. As it is, parts can build on each other, which is how 64 MiB of text lands whole. |
| What is built on a barred edit is filed with its change | Otherwise a resolver would find an author's next edit while the claim under it was still landing. |

## Equal edits

An equal edit has the id of the contended conflict that it is in, and "equal" is only what a read calls it. So no id depends on bytes, which erasing would change.
Two agreeing decisions of format 2 stay quiet for good. In format 1 a copy opens again when its twin is built on, so every later author had to drop it, and a claim cannot afford that.

## Checked by

An implementation in Python, written from the two pages alone, agreed on 6,000 random histories at the first try. Rivals and obstacles are held to their
definitions by brute force over the same histories. Fuzzing a running node found a `Publish` of format 1's kind that named a claim, and broke every view that applied it.
