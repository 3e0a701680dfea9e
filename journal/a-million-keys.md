# A million expired keys

**Problem.** An orchestrator grants a key for each task, so keys pile up for good: an old operation still needs its author's name. Every view had all grants in three maps
in memory, and a number for each author in two more. Clients fetched every grant to find one name.

**Options.** Moving only expired keys to the disk would leave two paths through every check, and views have no clock. So all grants are rows of the table, with a
bounded cache in front, and so are the authors' numbers. Other rows list the grants by name, by sponsor, and by sponsor and expiry.

A look-up can now fail. Returning that error from each would have changed some twenty callers, several of them filters. Instead a failed look-up finds nothing, which
grants nothing, and is remembered. Authentication, admission and the next commit all fail on it, so the view is reopened or rebuilt.

**Results,** from `examples/many_keys.rs` on one node, with a million keys:

| | |
|---|---|
| Private memory when empty; after a restart | 18 MB; 48 MB |
| The same without a restart, after 250,000 and 1,000,000 grants | 365 MB; 453 MB. That includes the caches which any writes fill. |
| A restart; granting, finding or revoking one key by name | 0.1 s; 11 to 33 ms |
| Listing every key | 10 s |

About 30 bytes a key remain, probably the table's filters and block index. Stopping a sponsor's agents first took 8 s, as it read the expired ones too, so the list by expiry was added.

**Found on the way.** A key that was limited to `docs` could sign a claim which declared `src` moved to `docs/src`, with no edit in `src`. Others' new files would have followed.
Admission now checks both ends of a declared move. And a key with two grants acted under the older, so an expired key could not be renewed.
