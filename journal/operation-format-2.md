# A second format for operations

**Problem.** Format 1 could not say several things that right answers need: that an edit waits, that a line was first written in another
file, that a change is to land whole. Nor could it grow. An unknown kind failed a whole pack, and the match that said who may sign
what ended in a default arm that would have let any key sign a new kind.

## One model, two encodings

Format 1's types are frozen in `core/src/v1`, and both formats decode into one `Operation`. All that is new about an edit is in one
`Terms` field, whose default is what format 1 means. So lowering a draft to format 1 is one assignment, and the rule is written once.

A patch of format 1 had `vouched: Option<String>` as its third field. Postcard writes an option as 0 or 1, and a choice as its number, so
that field became a choice whose first two variants are the old bytes. Feeds between releases need no conversion.

## Credit is a list beside the text, not a kind of piece

A new `Piece` was the first idea. But a `Create` has one piece and a moved file has many writers, every match on pieces would have changed,
and lowering would have had to rewrite hunks. A list of "these lines of mine are those lines of theirs" has none of that. It repeats the writer's
author and stamp, about 40 bytes a credit, because reduction sees one file at a time and a read must not fetch other operations.

Reads name the first writer, so blame and undo did not change. A released client would then copy from an edit that is not in the file, and
its decision would be malformed. So its replies give such a line the carrier's edit with the writer's name.

## Depth comes only from what a file's own edits name

In format 1 every file of an operation is told all its parents. That costs files times parents, and views shed the spare ones by asking which
edit is deepest. With depth that rises once a second, no one parent stands for the rest, so that short cut would have made a warm view and a
cold one disagree. Now an edit names the deepest that it saw in `after`, for two bytes, and a patch is a function of its own file.

## What still takes a parent for each writer

A delete lists what it saw as 8-byte short ids. A false match could only hide a conflict from the author who forged it.

A rewrite still names each edit whose gaps it spends. Two ways around that were worked through and dropped:

| Idea | Why not |
|---|---|
| Name makers by short ids, and rest the operation on a cut | A replay of a set knows no cuts. An author could name an edit that it sends later, and a node that saw the two in that order would call malformed what the replay calls sound. |
| Spend "all from this gap to that one", with a hash of the run | The run depends on what the author saw, which direct parents do not determine. Finding it again is a search. |

Each edit's gaps are spent once, so the cost is one parent for each operation over a file's life. What failed in practice was the limits. Format 2 has
no limit on files times parents, takes twice the parents, and lets parts build on each other, so any rewrite fits.

## Salts

Each line has a keyed BLAKE3 with its own 32-byte salt as the key. With the salt in the key rather than before the text, a line of up to 64 bytes is
one compression. Cutting the hashes to 16 bytes was rejected: an author could find two texts with one id in 2⁶⁴ steps.

| An edit of | Bytes, format 1; 2 | Decode and hash, µs |
|---|---|---|
| 1 line | 304; 326 | 2.4; 2.6 |
| 16 lines | 883; 905 | 2.8; 5.4 |
| 10,000 lines | 393,058; 393,080 | 141; 2,160 |

That is 0.16 to 0.2 µs a line, and fifteen times slower for bulk text. So an operation has at most 2²⁰ lines; 8 MiB of newlines would have taken over a second.

A random seed would have made signing impure, and a retry a new operation. The seed is derived from the secret key and the fields. An operation
with no text has none, or anyone could have given it a second spelling.
