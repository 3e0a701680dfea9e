# Two stories failed in some builds

Area: Checks

**Found by** those who changed other things.

**Cause.** Each rested on the phase of some timer, which any change to the nodes' messages moves.

- `a_view_in_a_cut_soon_asks_a_near_holder_again` needs a view that has missed a pack. The pack could be waiting in a dead node's blocked connection, and came when that was unblocked. Of 20 delays of its start, 16 failed its set-up.
- `a_file_that_many_changes_meet_in_is_read_at_each_past_cut_without_a_replay` was right. A name track's earlier versions are 32 patches apart, counted from its checkpoint. So two could be 63 apart across one, which is more than a read takes back.

**Fix.** The first story resets the dead node's connections, and all 20 delays pass. A name track also keeps a version after each checkpoint.

Unseeded randomness was suspected first. It was not the cause, but there was some: Tokio's `watch` wakes its receivers in a random order. Nodes and clients now use `Notify`. No run was seen to differ through it.

**Test.** Those stories.

**Cost.** One more version in memory for each checkpoint of a busy name track.
