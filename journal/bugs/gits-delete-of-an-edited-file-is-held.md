# Git's delete of an edited file is passed over

Area: Git

**Found by** [the random test of interrupted imports](resumed-import-loses-no-file-after-visits-to-two-tags.md). Git deleted a file that someone had edited, and it stayed in the tree with no conflict.

**Cause.** There were two. If Git later put another file at that path, the import gave up the held delete, though it held the new file as a separate one.
And if the file had come in a commit of several parts, the import looked for Git's version in a part's pack, which is before the commit is published. It found none to delete, and only listed the file under `not_deleted`.

**Fix.** A new file leaves the held delete alone. The version of a part is read just before the file's next operation.

**Test.** `a_held_delete_outlasts_another_file_of_gits_at_its_path` and `the_delete_of_an_edited_file_is_held_if_that_came_in_parts`, in `crates/git/tests/git/beside.rs`.

**Cost.** None.
