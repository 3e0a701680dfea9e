# A watch tells of every held edit in a crowded conflict

Area: Watches and history

Found by a tester who checked a record of clients under faults. Of 30 edits that were held in one conflict, 16 got a notice.

**Cause.** The look was made of lists, which stop at 16 contenders.

**Fix.** The node compares all the edits that wait at the two cuts. The random test of views holds that to the model.

**Test.** `checks/bugs/tests/watches/watch-tells-of-every-held-edit.py` and
`what_has_happened_since_a_cut_leads_from_the_models_conflicts_then_to_those_now`.

**Cost.** None beyond [the query](sync-after-many-rewrites.md).
