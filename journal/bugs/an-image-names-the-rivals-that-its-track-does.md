# An image names the rivals that its track does

Area: Whole changes

**Found by** the random test of images, in two of 100,000 histories.

**Cause.** The track takes a claim whose own edits meet for a rival of every other claim. The image compared only the claim on trial with the others.

**Fix.** The image leaves the trial to the track if any two pending edits meet.

**Test.** `an_image_names_the_rivals_that_its_track_does`.

**Cost.** Up to 120 comparisons for a trial, in place of 15.
