# A keep loses no line that changed places with another

Area: Decisions

**Found by** a reading of an earlier fix. The rival had swapped `lock()` and `unlock()`, between two files or in a file that had each twice. Keeping a stale edit beside one left an `unlock()` fewer.

**Cause.** A line that another had replaced counted as moved only within a file that had its text once.

**Fix.** Between files, such a keep is [refused](keep-takes-no-opposite-edit-of-another-file-for-a-move.md). If its file has the text more than once, a swap looks just like two opposite edits. A keep that would put one of them back unchanged is then refused, and a merged file decides it.

**What no fix can tell.** If the kept side rewrites that repeated line itself, it still replaces the rival's, and the result lists that as removed. Those are the very operations of [two opposite flags](keep-spares-a-rivals-opposite-change-elsewhere.md), where no other answer is right. Only a refusal would serve both, and it would stop the plain keep of a flag. Since 0.6 both are refused, by [the count of lines](../counting-a-decisions-lines.md).

**Test.** `checks/bugs/tests/decisions/keep-loses-no-line-that-changed-places-with-another.py`.

**Cost.** A keep beside one of two opposite edits, such as `return true` and `return false`, is refused too.
