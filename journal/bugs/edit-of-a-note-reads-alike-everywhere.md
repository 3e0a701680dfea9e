# An edit of a note reads alike everywhere

Area: Crashes and limits

**Found by** a tester of replays. Running nodes applied an edit of a directory's note, and a restarted node did not.

**Cause.** The rule makes every edit of a note's text malformed. An image did not know that its file was a note.

**Fix.** An image learns that from its track, and then takes no edit by itself.

**What failed.** No random history had a note. When some did, the first trial of the other fixes passed only 495 of 500.

**Test.** [`edit-of-a-note-reads-alike-everywhere.py`](../../checks/bugs/tests/limits/edit-of-a-note-reads-alike-everywhere.py), and `an_image_equals_the_definition_after_every_batch_and_in_the_past` in `crates/reduce/tests/reduce/images.rs`.

**Cost.** A byte in each stored image. Views are rebuilt once, as those of 0.4.0 may hold the wrong bytes.
