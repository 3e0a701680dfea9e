# Merging with a decision on your own lines

Area: Working copies

Found by a tester of working copies and Git. After `sync --merge`, someone kept the same held edit with `--all`. The next merge was clean, and had the
line twice.

**Cause.** The same line was added on both sides, at different places.

**Fix.** In a file whose recalled edits have been decided, a line that both sides added and the merge would double makes a clash.

**Cost.** That clash runs from the first difference between the two sides to the last, and shows no base. That undid others' work, and [a true base](merge-after-a-decision-has-a-true-base.md) has taken its place.

**Test.** [`merge-does-not-double-decided-lines.sh`](../../checks/bugs/tests/copies/merge-does-not-double-decided-lines.sh).
