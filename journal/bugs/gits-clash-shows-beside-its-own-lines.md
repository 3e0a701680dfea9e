# Git's clash shows although it also changes Git's own new lines

Area: Git

**Found by** a tester of clients, as a regression. A clash was held as an insertion with no rival, and a bot left both versions.

**Cause.** No cut had Git's earlier commit without the rival edit. So the change was made on the present file, where the line that it replaced was gone.

**Fix.** The import first makes Git's earlier edits again on the old version, and builds on that. Failing that, the stretches that people have replaced go in an edit of their own, on the old version.

**Test.** [`import-shows-a-clash-beside-gits-own-lines.sh`](../../checks/bugs/tests/git/import-shows-a-clash-beside-gits-own-lines.sh).

**Cost.** Two reads for such a clash. Not measured.
