# A decision during a second land doubles no line

Area: Working copies

Found by a tester of clients, in a run of the main job. A held change to two files was merged in its copy and landed again, just as somebody kept the
first attempt. A line was then in the file twice, with no conflict and no word of it.

**Cause.** The second land was published before the first was withdrawn, and nothing in it contends with a decision on the first. If the withdrawal found
the first decided, the copy took no notice, and forgot which lines were its own.

**Fix.** The withdrawal comes after the new claim is saved and before it is published. A conflict has the work meanwhile, and the withdrawal contends
with any decision. If the decision wins, the new claim is withdrawn, and the land is refused as if the decision had come sooner. An older decision may wait
for the claim while the withdrawal waits for that decision, so the claim gives way. A decision that only drops the first attempt stops nothing.

**On the way.** The first version dropped the rest of the recalled edits though some had been kept, and then withdrew the claim too. That work would have
been only in the copy. Putting the drops into the claim was weighed and not built: they would be held with it.

**What is left.** A land that is no claim, with `--each-file` or of one file, is in the tree as soon as it is saved. One with `--if-unchanged` can be
withdrawn at its last step, so it must not withdraw anything first. These can still meet a decision. The land then fails and says so, unless the decision comes after its last read and leaves a conflict. The copy keeps its
record of those lines for the next merge. [`decision-during-an-each-file-land-doubles-no-line.py`](../checks/bugs/tests/copies/decision-during-an-each-file-land-doubles-no-line.py) shows it.

**Cost.** A land after `sync --merge` of a held change makes one more look and three more reads, and its claim is pending during the withdrawal. With 100 ms
between regions it takes about 0.9 s; it was not measured before.

**Test.** [`decision-during-a-second-land-doubles-no-line.py`](../checks/bugs/tests/copies/decision-during-a-second-land-doubles-no-line.py),
[`landing.rs`](../crates/cli/tests/cli/workdir/landing.rs).
