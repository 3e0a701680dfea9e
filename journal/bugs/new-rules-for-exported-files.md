# New rules for files that are exported already

Area: Git

Found by a tester of the fixes to working copies and Git. An export no longer applied a new LFS or `text` rule to files that the branch had.

**Cause.** [Taking submodules from the branch](submodules-without-the-last-import.md) also made its files count as imported ones, which are kept as
they are.

**Fix.** The branch gives only what ogv does not carry.

**Cost.** None that is known; not measured.

**Test.** [`export-applies-new-rules.sh`](../../checks/bugs/tests/git/export-applies-new-rules.sh).
