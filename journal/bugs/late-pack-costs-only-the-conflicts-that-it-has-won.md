# A late pack costs only the conflicts that it has won

Area: Crashes and limits

**Found by** a developer, in the profile of a node that had been frozen for 8 s beside a file with 60,000 open conflicts.

**Cause.** To find what a late pack has displaced, a node read all of the file's conflicts. After a hold it did so again whenever the file had changed, which for a busy one is every 40 ms. Changes to several files wait meanwhile. And that read ends at 100,000 contenders, so by the code it missed the displaced work beyond those.

**Fix.** It reads the conflicts that name an operation of the late packs (`View::won_by`).

**Test.** `view/tests/view/crowded.rs`: at three sizes, and against a read of all conflicts in random histories.

**Cost.** It goes through the file's links since the late pack, each time.
