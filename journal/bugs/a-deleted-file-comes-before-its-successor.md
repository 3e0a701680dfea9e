# A diff has a deleted file before the one that took its path

Area: Clients

**Found by** CI, in `merge-takes-only-sides-that-touch.py` of `60565c50`. A dry run's patch created `h` before it deleted the old `h`, and `git apply` refused it.

**Cause.** `differences_from` sorted by path alone, so two files at one path came in the order of their ids, which is chance. `ogv diff` had its own order, which was right. The dry run is [no longer there](../what-0.7-starts-from.md), but Python's `diff` had the same fault.

**Fix.** The deleted file comes first.

**Test.** `test_a_diff_has_a_deleted_file_before_the_one_that_took_its_path`, in `crates/python/tests`.
