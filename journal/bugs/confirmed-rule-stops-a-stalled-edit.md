# A confirmed rule stops a stalled edit

Area: Branches and review

**Found by** a tester who checked a record of requests against the promises. An edit of one file reached one seat's disk just before that node was cut off. `protect src` succeeded, and the edit entered `src` unreviewed when the node came back.

**Cause.** A rule [passed over a silent minority of seats](confirmed-rule-binds-a-cut-off-region.md), and [waited only for claims](confirmed-rule-stops-a-change-that-is-under-way.md). An edit is checked once, before it is sealed, and a sealed pack is saved whenever its seat returns.

**Fix.** A rule is confirmed in two steps. Every seat must say that it has the rule, and that the calls with edits which it began before have ended. Then every seat must have saved all that it has sealed, which includes what other nodes handed to it during the first step. Refusals ask that second question already.
A saved rule that awaits this keeps back no other change of its client.

Two other ways were not taken. Nodes could hold the edit when it arrives, as they do a late one. But it would be in the tree until then, where a tag, an export or a merge could take it up. The other seats could close the silent one's stream, but that needs an agreement which the store does not have.

**Test.** `checks/bugs/tests/branches/confirmed-rule-stops-a-stalled-edit-of-one-file.py`, and `a_rule_waits_only_for_the_calls_that_began_before_it`.
Two scripts needed `protect` to succeed beside a silent seat, which is this bug. In `feed/confirmed-rule-binds-a-node-that-was-silent.py` the silent node now has no seat, and `keys/edit-that-a-rule-refused-never-lands.py` waits until the rule is saved. Their verdicts are the same.

**Cost.** While any seat is down, `protect` exits with 75 at its timeout, although its rule is saved and binds the other nodes. It takes one more round trip. `--off` is as before.
