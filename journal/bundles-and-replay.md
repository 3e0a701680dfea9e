# Bundles and the full replay

## A bundle holds packs, not operations

A tag names a cut, which is a set of packs. A backup of bare operations would be smaller by its duplicates, but restoring
it would mean admitting each again. That loses every tag's cut, and refuses what a key wrote before it was revoked. So a
bundle keeps whole packs under their stream ids, and a restored cluster adopts those streams read-only under a new
cluster id. The cost: a tag that arrives by `bundle import` names packs that the cluster lacks; see [below](#imported-tags).

Frames have a CRC-32 and no compression, so that a second implementation needs only `zlib` to read them. The checksum is
for damage; signatures and hashes answer forgery. The last record repeats the cut, which turns a missing tail or a missing
pack into an error. A test cuts a bundle at every byte, flips a bit in every byte, and removes every frame.

`bundle import` first sent operations in plain batches. A test failed because a grant and its key's first operation
shared a batch, and a node checks every author of a batch before it saves any. The importer now ends a batch there. It
also holds revocations back, since one would shut out concurrent operations that come later in the file.

## Imported tags

Reading at an imported tag asked for packs that would never come, and was told to try again. Three ways were weighed.

| Option | Outcome |
|---|---|
| A running cluster adopts the bundle's streams, as a restore does | The only way that serves every tag, but a second path into the store that skips admission. Not built. |
| The importer signs a second tag with the local cut | That operation is in no later tag of the source, so the next import could match none. Not built. |
| **The importer sends a tag's operations first, and the tag straight after** | Chosen. The cut is then the one just before the tag's own pack, and nothing more is stored. |

The reader checks that cut's frontier hash against the tag's, so it can be refused but never wrong. A cluster with operations of its
own has no such cut, as its packs rest on all that it had.

Reading by name also took the oldest of two tags that shared one, so a late arrival from another region could move a tag. It is now refused.

## Replay sorts by file through one temporary file

80 million operations are about 64 GB, and the plain definition wants all of a file's edits at once. So one pass writes
each patch to one of 256 buckets by the hash of its file, and a second reduces a bucket at a time on each core. A bucket
over 32 MiB is split again by the next byte of the hash. The same sorter finds duplicates and missing parents, by putting
every id beside each mention of it as a parent. Buckets are lists of blocks in one file, which needs one descriptor
rather than 768.

Files are independent but for path clashes. Each `--part` therefore reduces every file's name track, which has no text,
and only its own files' content. The other way, exchanging claims between the machines, needs a second round.

The first version took 9.6 to 11.3 s of processor time for 248,667 operations. In its profile about 30% was curve
arithmetic, and square roots alone were 13%: in batches of 256 in arrival order nearly every signature had its own key,
and each key costs a decompression and a term. Sorting each 16 MiB by author, in batches of 512, and giving blocks their
capacity at once, brought alternating runs to 7.5 to 9.2 s. The two changes were not timed apart. Compressing the blocks
was 7%, and stays, as disk is the limit at full size.

A later profile, of 103,836 operations, had compression at 14%, BLAKE3's one-block path at 10% and square roots at 9%. The plain definition fed the hasher a line at a
time, which never reaches its wide path. And with 9,420 keys, 16 MiB of operations still held few signatures of each, so now 262,144 are gathered before they are sorted. Those two took
4.02 s to 3.77 s. Leaving the first 512 MiB of each temporary file uncompressed brought the whole gain to 4.70 against 3.82 s, in a later and noisier turn. That part does nothing at full size.

## One file with millions of edits

The replay held all of a file's patches, decoded, and five lists for each edit. A file of a million edits took 3.4 GiB. Patches now stream from the temporary file in the order
in which they came, into a few flat lists: 1.1 GiB for that file, and 2.0 GiB for three million, of which 0.6 is the same for any bundle. It also takes a quarter less processor time.

That still grows with one file's history. Streaming it through `Track` would not, but the replay would then no longer be a check on `Track`.

A step names only its claim, and a credit only an edit. Keeping every claim in memory would have taken hundreds of megabytes at the peak's size, so both are joined through temporary files too.
