# Notes for directory moves

## The problem

A directory is only a prefix of paths, so its move is a rename of each file. A file that someone adds meanwhile is left in the old directory, where nothing builds it.
Version 0.3 mended that afterwards. Five modules inferred which moves an author had seen, from cuts of packs, four labels and a vote among neighbouring files, and a further change moved the strays.
Seven open scripts showed the two ways in which that fails. The repair is lost when its client dies or is beyond a partition. And the guess is wrong after an unrelated read, an import or a killed sync.
It also made each new file in a directory wait for a second round trip between regions.

## The options

| Option | Why not |
|---|---|
| Reduction applies the move to late files | Each edit must still say which moves it has seen. In a model it put a file on a taken path in 259 of the 3,263 histories that forwarded one. |
| Directories have identities | A move becomes one edit, but cycles and twin directories appear, and paths, key limits, watches and sync are all rewritten. |
| A note that must be deleted to use the name again | Of two such deletes one is held, a limited key cannot make one, and it releases everyone's waiting files. |
| **A note that each later file passes** | Chosen. The fact is recorded once, and a client that does nothing gets a conflict and not a stray. |

## What changed from the first design

- **Passing has a field of its own.** The plan was to name the note in `after`. But undo, the reducer and the merge of copies all read a second element of `after` as "this is a copy of that edit".
  `passes` holds short ids, which are no parents, so a change can also pass a move that is signed and not yet sent.
- **No conflict names a note.** Otherwise a working copy that replaces its held move would leave the note open for good, and every report, notice and count would have to hide it. A keep leaves a fresh note.
- **A file that waits behind a note contends for no path.** Otherwise a stray `src/x` would beat a later, deliberate `src/x` by its stamp, and neither would be in the tree.
- **One change, and not one operation, passes its own note.** A wide move has many parts. They share an author and a stamp.
- **Notes stay where they are.** Deleting the earlier note at a path sends a file that missed the first move to the place of the second. A file instead follows the oldest note that it missed, and then only later ones,
  which needs no limit on steps. A path keeps eight, as every file there must pass each.
- **Reduction, and not admission, guards notes.** An edit that would change one is malformed, so admission needs no look-up.
- **The view keeps notes apart from clashing paths.** There any rename stirs every file of the clash, so each new file under a reused name would have stirred all that had been moved away.
- **A Git import still moves Git's new files after a move that people made.** Its commits pass every note, so their trees are Git's. Passing alone would have left those files behind in silence.

## What a breaker found in keeping a move

| Before the keep | What went wrong | The rule now |
|---|---|---|
| An earlier keep, or an equal move, was undone | That undo's note led back, and the kept files followed it. So the keep closed the conflict and moved nothing. | A change misses no note along which one of its renames would end where the file is. |
| A decision on it was undone | The undo copies the held edits, but no note. So the keep left none, and took no later file along. | The keep reads the notes of the change that was copied. To copy a note would put it in a conflict. |
| A rival had moved the directory elsewhere | The keep looked for later files at the old path only, and left those in the rival's directory. | Both ends of the move are followed along notes. |

The last showed in about one in six seeded histories of stale moves, new files and keeps on a real node.
Those also showed that a decision restored a deleted file alone in its old directory. It now follows, as it does after an undo.

## What it costs

A client that lives long follows every move since its first request, even one that it has seen, until it says `anew`. Its result names each such file. A file that crosses a move now needs a decision, where its client used to move it.
The order of moves along a chain goes by stamps, so a mover whose clock is behind the previous mover's can end a chain early.
A listing of a directory whose old name is in use again reduces the name track of each file there, to see what it passes. That was about 30 µs a file in the quick build, against 2 µs elsewhere.
