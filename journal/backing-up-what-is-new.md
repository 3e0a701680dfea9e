# Backing up only what is new

Every backup copied all of history. A bundle is a cut, and a cut is one number for each stream. So what an earlier one lacks is a range of each stream, and nodes could already serve those.
Work that arrives late, as after a partition, is in packs beyond that cut whatever its date, and needs no code.

## Finding the base's cut

That cut is the last record of the file, and frames can only be walked from the front.

| Option | Why not, or why |
|---|---|
| Read the base through | It checks the base, but the first link after a full backup would read all of history. |
| A new version of the format, with the cut at the start or an offset at the end | Older backups could not be bases. |
| A small file beside each bundle | It can be lost, or belong to an earlier file of that name. |
| **Search back from the end, for a frame whose length reaches just there and whose checksum fits** | Chosen. It reads 4 KiB as a rule, and works on every release's bundles. |

## What makes a chain

A link names its base by that cut, and not by a hash of the file. So any bundles that cover it will do: a newer full backup, or a link that was exported again. The file's name is kept only for the message about a gap.

Bundles used to be their own proof that a replaced file was not needed. A link is not, so an export refuses to replace a file that has packs of its base. A restore of two files that have forked is refused as well:
their union is a cut that no cluster has had, in which a change can be split, and only an import sees to that.

`--restore` takes the rest of a chain as plain arguments. With several values of its own, it would have swallowed the directory in `ogv serve --restore FILE DIR`.

## What it gains

One node held 96,523 operations of `ogv bench --shape simple`, of which 1,678 were newer than the base. These are three runs each, in a build without full optimisation, on four cores of a busy machine.

| Export | Size | Seconds |
|---|---|---|
| Full | 207 MiB | 1.55 to 1.73 |
| With `--base` | 1.2 MiB | 0.05 to 0.06 |
| With `--base`, and nothing new | 258 bytes | 0.03 to 0.04 |

Release 0.5 refuses a link, but calls it damaged, as it does any record that it does not know.
