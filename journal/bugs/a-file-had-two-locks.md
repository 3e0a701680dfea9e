# A file could have two locks

Area: Crashes and limits

**Found by** a reviewer of the design, who read the code. No wrong answer is known to have come of it.

**Cause.** A file's lock was a part of its image. If that left memory while someone held it, the next reader made a new one, and a sweep always had its own. All shared the file's track.
The one that was behind threw that away, with its versions, and built it again.

**Fix.** A lock stays in its slot for as long as anyone has it, and sweeps take the same. An image that comes back is drawn from the track, if that is still in memory.

**Test.** `the_weight_is_that_of_the_files_in_memory_and_within_the_capacity` in `crates/view/src/content/memory.rs`.

**Cost.** Two readers of a file that is too large to stay in memory now take turns.
