# An undone file can be brought back over HTTP

Area: Branches and review

**Found by** a tester of branches. On a branch, a draft or a dry run that undid the undo of a new file failed with "there is no file".

**Cause.** Foreseeing the outcome read every file of the plan, and the branch lacked that one.

**Fix.** A missing file is passed over if the plan only settles edits of it.

**Test.** `checks/bugs/tests/branches/undone-file-can-be-redone-over-http.py`.

**Cost.** The foreseen outcome does not list that file.
