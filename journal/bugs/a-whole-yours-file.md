# A whole `.yours` file

Area: Working copies

Found by a tester of working copies and Git. A sync that was stopped left half of a `.yours` file.

**Cause.** It was written under its final name.

**Fix.** It is written in `.ogv/staged`, flushed, and renamed.

**Cost.** One more flush for each.

**Test.** [`yours-file-is-never-torn.sh`](../../checks/bugs/tests/copies/yours-file-is-never-torn.sh).
