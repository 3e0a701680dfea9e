# An edit of an older format across a seam reads alike everywhere

Area: Crashes and limits

**Found by** a tester of views, with two edits built by hand. Running nodes applied the second, and a restarted node and a replay did not.

**Cause.** An image took "these gaps are live and in a row" for "this hunk is well formed". In a woven file, format 3 can put gaps in a row that formats 1 and 2 may not spend together.

**Fix.** In a woven file, an image leaves every edit of an older format to the track. Teaching it rule 4 would have written that rule a third time.

**What failed.** The random histories almost never had a broken run of gaps that an older format then met. Some now have many.

**Test.** [`older-format-edit-across-a-seam-reads-alike-everywhere.py`](../../checks/bugs/tests/limits/older-format-edit-across-a-seam-reads-alike-everywhere.py), and `an_image_equals_the_definition_after_every_batch_and_in_the_past` in `crates/reduce/tests/reduce/images.rs`.

**Cost.** None for clients that sign format 3. Views are rebuilt once, as those of 0.4.0 may hold the wrong bytes.
