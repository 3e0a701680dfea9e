# Entries beside an edited heading read alike everywhere

Area: Decisions

**Found by** a tester of views. After four edits of a changelog, a restarted node had two entries in another order than its peers, under the same frontier, and `verify` failed.

**Cause.** An image places a late entry by passing the later ones that hang on its line. It took two different gaps to have two different lines after them. That is false once an ordinary edit has spent a gap and made it again.

**Fix.** The image decides only if both gaps are entries' own, or the other is an entry's and still live. Otherwise the track does.

**What failed.** The random histories had few entries, each in one order of arrival, so they never met this. They now include short lists whose authors are always a little behind, each played in five orders.

**Test.** [`entries-beside-an-edited-heading-read-alike-everywhere.py`](../../checks/bugs/tests/decisions/entries-beside-an-edited-heading-read-alike-everywhere.py), and `an_image_equals_the_definition_after_every_batch_and_in_the_past` in `crates/reduce/tests/reduce/images.rs`.

**Cost.** Such an entry loads its file's track. Views are rebuilt once, as those of 0.4.0 may hold the wrong bytes.
