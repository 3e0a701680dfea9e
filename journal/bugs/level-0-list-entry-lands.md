# A list entry lands at level 0

Area: Decisions

**Found by** a tester of undo. In a repository of version 0.1, one of two entries at one place stayed held.

**Cause.** Nodes keep held entries, and at level 0 they have no key to sign with.

**Fix.** There the client that lands the second entry keeps both, whichever of them is held.

**Tests.** `checks/bugs/tests/undo/level-0-list-entry-lands.py`, and one in `crates/client/tests/lines/lists.rs`.

**Cost.** That client signs a decision. An entry that is posted over HTTP has no such client, and waits for the next or for `ogv resolve`.

**Why that stays so.** Only a decision can put the entry in, and it must be signed after the rival is known. A post carries signatures that were made before, a node at level 0 has no key,
and the rule for stored operations cannot change. The answer to the post says that the entry is held.
A decision cannot be signed with the draft either: it must name its rival's gaps, which do not exist yet. Refusing the post, so that it is drafted again, would not cover an entry that is displaced later.
