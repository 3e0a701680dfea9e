# A repeated Git import waits for the second region

Area: The feed and the layout

**Found by** a tester of the core. In a cluster of two regions, an import that was not confirmed was run again. It said that every commit was in, though only one region had them.

**Cause.** Only a save waited for the second region. The repeat found its commits by a read, and saved nothing.

**Fix.** A command that finds its work done sends an empty save, which waits until all that it has seen is as safe as an acknowledged write. `ogv branch NAME` does so for a branch with no edits, and `cluster outlive region` for all earlier work.

**Test.** `checks/bugs/tests/feed/repeated-git-import-waits-for-the-second-region.py`.

**Cost.** One more call, and such a command fails retryably while one of two regions is down.
