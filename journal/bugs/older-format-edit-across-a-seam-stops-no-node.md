# An image that differs from its track stops no node

Area: Crashes and limits

**Found by** a tester of views. After [an edit across a seam](older-format-edit-across-a-seam-reads-alike-everywhere.md), one append made every node panic. Once the image was in a checkpoint, they did so at every start.

**Cause.** The track's step was pushed onto an image that had other lines, and the push expected it to fit.

**Fix.** That difference is mended. Besides, a track now compares its count of gaps with the image's before it adds anything, and makes the image again if they differ. With equal counts every step fits.

**What was rejected.** Failing with `Corrupt`, so that the view is rebuilt. Every node meets the same patches, and a rebuild may meet them in the same way, so all views could be down for good.
An image that differs only in the order of its lines is still left to the self-audit.

**Test.** [`older-format-edit-across-a-seam-stops-no-node.py`](../../checks/bugs/tests/limits/older-format-edit-across-a-seam-stops-no-node.py), and `an_image_that_its_track_does_not_fit_is_made_again` in `crates/reduce/tests/reduce/images.rs`.

**Cost.** One pass over an image's runs for each batch that takes the track. Views are rebuilt once, as those of 0.4.0 may hold the wrong bytes.
