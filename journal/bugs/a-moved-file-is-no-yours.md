# A moved file is no `.yours`

Area: Working copies

Found by a tester of the fixes to working copies and Git. A tracked file that had to [leave a taken path](a-move-onto-a-taken-path.md) was named
`c.yours`, and the next land moved it there.

**Cause.** That name promises that no land takes it, but the file was tracked.

**Fix.** It is named `NAME.moved`, the sync says so, and the manual says that it lands there unless it is moved on.

**Cost.** None that is known; not measured.

**Test.** [`no-yours-file-lands-unnamed.sh`](../../checks/bugs/tests/copies/no-yours-file-lands-unnamed.sh).
