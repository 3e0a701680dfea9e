# A script waited for the alarm of a loss that had not happened

Area: Checks

**Found by** CI, in `heirs-come-back-on-old-disks.py` of `60565c50`. It put a dissolved group's heirs back on old snapshots, and no alarm came within 90 s.

**Cause.** Nothing was lost. The status that the script printed has `east-1`, an heir, `ready` with all 24 files. It kept 2,524 bytes of the dissolved group, and had fetched just as many since its start.
So it had copied the packs again, and the script demanded an alarm for the case in which it cannot. Why it could is an inference, which was not reproduced:
`dissolve` did not wait for the former seats to have its last layout, so one that was stopped without it still served as a holder.

**Fix.** None. `cluster dissolve` is [not in the product](../what-0.7-starts-from.md), and nor is the script. Whoever brings them back must accept both endings, and still compare the files.
