# Git's new file follows a directory that people have moved

Area: Git

**Found by** reproducing a caveat of the manual. Git's edit followed a moved directory, and its new file stayed behind.

**Cause.** The import created each file at Git's path.

**Fix.** It still does, so that later commits find it. When the commits are in, a change by the importer moves each such file, if Git's older files of that directory are in the new one.

**Test.** [`gits-new-file-follows-a-move.sh`](../../checks/bugs/tests/whole/gits-new-file-follows-a-move.sh).

**Cost.** One more comparison of trees and a query for each later import. Not measured.
