# A slow reader does not call the stash damaged

Area: Crashes and limits

Found with twelve readers beside a thread that commits without a pause, and no cache. A read failed as corrupt, for which a node throws its view away and builds it again.

**Cause.** A checkpoint that is gone counts as damage if it is its track's newest. The reader judged that by its own copy of the chain. Meanwhile the checkpoint had been replaced,
that had been committed, and its slot had been used again. With a small cache that takes only one commit.

**Fix.** It asks for the chain as it is now. A load of an image then starts from an earlier checkpoint, and takes the links in between too.

To treat every missing checkpoint as gone would be simpler. But a track is saved only if it grew from the newest that was saved, so after real damage it would never be saved again.

**Test.** `overtaken` in `crates/view/tests`, whose disk lets the view go on just before a read of the stash. Racing threads took minutes to meet it.
