# An edit that comes with the return of its file is not held

Area: Git

**Found by** the check on real input. One `git import --tags` of three, on a very busy machine, left eleven files in conflicts though nobody else had written. Every later commit to them was held too.

**Cause.** The visit to a tag had deleted those files and restored them, and the next commit edited them. A node checks a call's operations together, so it knows that the file comes back.
But one whose parents are found late is checked again, alone, and the view still lacked the restore. So it was an edit of a deleted file.

**Fix.** If that second check finds something, and a parent is still in hand, the operation is checked with the rest of its call.

**Test.** `an_edit_that_comes_with_the_return_of_its_file_is_not_held` makes a parent late. Nine made-up imports with 39 to 149 such visits, on slow links or with paused nodes, all passed without the fix, so the cause in that one run is deduced, and not seen.
