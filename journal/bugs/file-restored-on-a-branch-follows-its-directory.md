# A file that is restored on a branch stays in a moved directory

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. A decision or an undo brought `src/f` back beside `lib`, and did not say so.

**Cause.** Their paths passed every note.

**Fix.** They use main's rule, `follow_missed`. A file follows the moves since it left its path, and a kept rename follows those that it had missed.

**Test.** `checks/bugs/tests/branches/file-restored-on-a-branch-follows-its-directory.py`.

**Cost.** A read of the notes above those paths.
