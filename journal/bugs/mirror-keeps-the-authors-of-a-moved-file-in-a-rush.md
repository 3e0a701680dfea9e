# A mirror loses the authors of a moved file in a rush

Area: Git

**Found by** reading [the fix for a rush](mirror-keeps-line-authors-after-a-restart.md).

**Cause.** The authors' commits left out a shared file that had moved, so the rush's last commit got its lines. A rush of over 2,000 files had no such commits, as all its files were fetched at once.

**Fix.** The first author's commit has the move. Files are fetched in lots, so their number has no limit.

**What is still open.** A rush of over 500 authors, and shared files beyond 16 MiB. Git gives a commit one author, so it needs a commit for each author, and a whole version of a file for each of its writers.
A thousand writers of a file of 1 MB take 1 GB in each round of 1.5 s. No mirror can do that and stay a few seconds behind.

**Test.** `mirror-keeps-the-authors-of-a-moved-file-in-a-rush.py` and `mirror-keeps-line-authors-in-a-wide-rush.py`, in `checks/bugs/tests/git`. The open part is `mirror-keeps-the-authors-of-large-files-in-a-rush.py`.

**Cost.** A wide rush of few authors now reads its claims, and writes a commit for each author and each 2,000 files. That was not measured.
