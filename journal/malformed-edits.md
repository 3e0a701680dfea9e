# An answer for every edit

**Problem.** Admission sees one operation, not the file, so a client with a key can get nonsense saved. Every replica must then give the
same answer, without a panic. The options here were weighed by argument, not measured.

**Form depends on ancestors only.** Each gap's two neighbouring lines are fixed when it is made, so whether a run is unbroken, and whether
a line without `\n` or a blob would have a neighbour, is known from the makers alone. Two well-formed edits can never combine into an
ill-formed file, and nothing is checked when an edit is applied.

**Contradiction is not malformation.** An edit that spends a slot which one of its own ancestors spent is just held for ever. Finding that
out can take a walk through all history, which the incremental version skips when it meets a witness first. So no digest may depend on it.

**Copies.** A few bytes can name millions of lines.

- A copy may name only lines that their edit wrote. Reads report first writers anyway, and each `Copy` piece is then one run.
- One operation may copy 8 MiB into a file. A limit for each edit would have let one operation of 65,536 edits copy 512 GiB.
- A limit on a file's size cannot be a matter of form: edits in different gaps are each sound and add up. Making size part of the greedy
  rule would let any edit hold any other, which ends witnesses. So a file can grow without bound, 8 MiB an operation. A track keeps each
  line's bytes once, however often it is copied, and a read that would not fit is refused. Hashing such a file for a digest still takes time
  in step with its size, and the plain replay keeps an entry for every copied line.

**The creation cannot be settled.** Otherwise a drop could hold it, and with it every edit of the file.

**An edit on a file that was never created** is on no track. It has no tree to be in, and a conflict on it could be found by no path.

**A held edit on a deleted file stays open.** Closing it with the delete would drop an edit that the deleter may never have seen.

**The same change means the same bytes,** written or copied. Comparing pieces would set a decision that copies a side against one that
types it again. The text itself is compared, so no short fingerprint can make two replicas differ.

**Gaps file before rights to apply.** With one order over all slots, an attempt at an edit would land in the conflict at its gap or in one
under the settled edit, as the hashes fell.
