# A side branch makes no second copy of a file that people have renamed

Area: Git

**Found by** a tester of clients. A file was renamed twice, and Git knew only of the first. A branch from before both edited it, and was merged. The tree then had the file twice.

**Cause.** There were two. The side commit found the file by its oldest path, before the import had looked up which of Git's paths meant it, and that was never put right.
And if the branch had merged main, the first rename made the file seem new to that merge, which created it at the path that people had freed.

**Fix.** A file that is in hand learns its path in Git once that is known. A merge on a side branch creates no file that another of its parents has.

**Test.** `older-pull-request-follows-two-renames.sh` and `merge-into-a-pull-request-makes-no-second-file.sh`, in `checks/bugs/tests/git`.

**Cost.** None in calls.
