# A merge spares the rival's other hunks

Area: Decisions

**Found by** a tester of these fixes. A merge in an unsynced copy reverted all that the rival had changed elsewhere in the file.

**Cause.** The [new check](each-merged-file-of-a-copy-is-checked.md) took every gap that a rival had made for shown.

**Fix.** Only the held contenders' stretches are excused.

**What went wrong.** This was a regression. I had reasoned that a listing shows those hunks, but it is cut short, and a decider need not have listed at all.

**Test.** `checks/bugs/tests/decisions/merge-in-a-copy-spares-the-rivals-other-hunks.sh`.

**Cost.** A merge that means to change a rival's other hunks needs a sync or `--at`.
