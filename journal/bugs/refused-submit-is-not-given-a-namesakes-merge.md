# A refused submit is not given a namesake's merge

Area: Clients

Found by a tester of the fixes of repeats, before their release. A submit that lacked an approval succeeded, with the merge of an earlier branch of that name.

**Cause.** The [look for an unanswered merge](repeated-submit-succeeds-although-work-has-raced-its-merge.md) was made whatever the branch had gained since.

**Fix.** It is made only if all that the branch has gained is others' edits. A new start, or an edit of the caller's own, makes the submit a new request.

**Test.** [`refused-submit-is-not-given-a-namesakes-merge.py`](../../checks/bugs/tests/branches/refused-submit-is-not-given-a-namesakes-merge.py).

**Cost.** None.
