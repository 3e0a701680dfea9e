# A generated file's conflict hides what a keep removes

Area: Branches and review

**Found by** a tester of branches. Two authors changed other lines of a lock file on main. The branch's conflict showed neither change, and a keep took back both.

**Cause.** A conflict showed only the stretches that touch the held edit's, though a keep replaces all of a generated file.

**Fix.** In a generated file it shows every stretch that has changed, by author.

**Test.** `branches/conflict-in-a-generated-file-shows-what-a-keep-removes.py`.

**Cost.** Reading a branch's conflict needs the rules, which a client keeps for a minute.
