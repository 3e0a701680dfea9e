# A watch has a conflict that moves into its scope

Area: Watches and history

**Found by** a tester of the fixes to clients, by reading. A watch of a directory never told of the open conflicts of a file that was moved into it.

**Cause.** A conflict was news only if one of its contenders was.

**Fix.** All the conflicts of a file that comes from outside the scope are news.

**Test.** `checks/bugs/tests/watches/watch-has-a-conflict-that-moves-into-its-scope.py`.

**Cost.** One more read of each such file that has conflicts.
