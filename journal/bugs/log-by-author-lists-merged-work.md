# A log by author lists merged work

Area: Branches and review

**Found by** a tester of branches. Once another key had submitted an agent's branch, `log --author` and `--label` had nothing of it.

**Cause.** A merge is indexed under its submitter, and main's log never looked at branches.

**Fix.** A search by author or label also reads that author's works, and lists those that are merged at its cut.

**Test.** `checks/bugs/tests/branches/log-by-author-lists-merged-work.py`.

**Cost.** One more query for such a search, and two reads for each work found.
