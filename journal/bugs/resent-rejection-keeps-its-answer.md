# A rejection that is sent again keeps its answer

Area: Branches and review

**Found by** a tester of branches. Over HTTP, a saved rejection was refused as too late when it was sent again after a merge.

**Cause.** Any merge of that state counted as having beaten it.

**Fix.** A merge does not count if it was worked out at a cut that has the act. One that was drafted before the act and sent after it still counts.

**Test.** `checks/bugs/tests/branches/resent-rejection-keeps-its-answer.py`.

**Cost.** Three more queries, if the state has been merged.
