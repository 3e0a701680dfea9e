# Imported text of many lines is searched, or named

Area: Large text

**Found by** a tester of overload and limits. A list of 600,000 words had no line authors, and `grep` skipped it in silence.

**Cause.** One edit wrote at most 524,288 lines, so it became a blob, and a blob of under 4 MiB was taken for binary.

**Fix.** One edit writes up to a million, which nodes already accept. A search names any blob of over 1 MiB as skipped.

**Test.** `checks/bugs/tests/large/grep-searches-text-of-many-lines.py`.

**Cost.** Binaries of 1 to 4 MiB are named too. An import of over a million lines at once still has no line authors.
