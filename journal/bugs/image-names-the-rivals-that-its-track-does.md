# An image names the rivals that its track does

Area: Whole changes

**Found by** the random test of images, with `OGV_SEED` 4294990411 and 3468, of 102,000 histories.

**How it showed.** In the first, a pending claim lists two edits at one gap. The track names it as a rival in a trial, and the image names none. The second also fails in a trial, and has not been read.

**Cause.** Not certain. `Image::simply_takes` compares a claim's edit with the other pending ones, but not those with each other.

**Open.** The fix to try is to leave the trial to the track whenever any two pending edits meet.

**Test.** `an_image_names_the_rivals_that_its_track_does` in `crates/reduce/tests/reduce/images.rs`, which is expected to fail.
