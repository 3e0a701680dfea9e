# An older client is not refused at its Publish

Area: Whole changes

**Found by** a tester of the fixes to backups and claims. A client of version 0.2 got the final error `malformed` when its condition failed at the last moment, and its
change was left held.

**Cause.** The node [tests a condition again](if-unchanged-sees-a-last-moment-edit.md) at the `Publish`, and that client does not expect the refusal.

**Fix.** The node tests again only for a client that says when it last tested.

**Test.** The finder's script, with the Python package of version 0.2. It is not in the project, whose checks do not build that package.

**Cost.** Older clients keep the older behaviour.
