# A pick puts a new file in its directory's old place

Area: Branches and review

**Found by** a reader of users' reports. Main had renamed a directory since the release. A pick put its edits in the old one, and its new file in the new.

**Cause.** A new file's path was taken as it was.

**Fix.** The pick looks where the files that were beside it are in the tree that takes it. If they are apart, the result names the file. Main's notes could not be followed backwards, as they are indexed by the old path.

**Test.** `checks/bugs/tests/branches/pick-puts-a-new-file-in-its-directorys-old-place.py`.

**Cost.** A listing and up to 64 reads for each directory that gains a file.
