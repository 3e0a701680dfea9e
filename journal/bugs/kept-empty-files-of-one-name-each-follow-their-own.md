# Kept empty files of one name each follow their own

Area: Working copies

Found by a tester of the fixes to working copies. Two empty held files of one name were kept in a moved directory. A sync took both for the deeper
one, and the other landed again at its old path.

**Cause.** An empty file is known by the end of its path, and one match could be used twice.

**Fix.** The deepest files are matched first, and each new file is used once.

**Test.** `checks/bugs/tests/copies/kept-empty-files-of-one-name-each-follow-their-own.sh`.

**On the way.** Nothing failed.

**Cost.** None.
