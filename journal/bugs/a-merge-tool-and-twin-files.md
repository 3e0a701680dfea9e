# A merge tool and two files that clash alike

Area: Working copies

Found by a tester of the fixes to working copies and Git. The second file got the first one's result, unasked.

**Cause.** [Kept results](merges-made-by-hand-are-kept.md) were named by the three versions alone.

**Fix.** The name also depends on the file.

**Cost.** None that is known; not measured.

**Test.** [`merge-tool-runs-for-each-file.sh`](../../checks/bugs/tests/copies/merge-tool-runs-for-each-file.sh).
