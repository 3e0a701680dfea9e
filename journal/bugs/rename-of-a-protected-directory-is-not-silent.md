# A rename does not end a rule

Area: Branches and review

**Found by** a tester of reports. A merge renamed `src` to `lib`, and what had been `src/pay` then took unreviewed edits.

**Cause.** Rules are for paths, and the gate looked only at moves into them.

**Fix.** A branch that renames a protected path, or a directory above it, needs a rule at the new path. Having the rule follow was not chosen, as only an admin makes rules. Single files may still leave a protected directory by review.

**Test.** `checks/bugs/tests/branches/rename-of-a-protected-directory-is-not-silent.py`.

**Cost.** Such a rename needs an admin.
