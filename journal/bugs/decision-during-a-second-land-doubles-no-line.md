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

**The other lands.** At first this covered only a plain land of several files. One with `--each-file` or of one file was no claim, and so was in the tree as soon as it was saved. One with `--if-unchanged`
could be withdrawn at its last step, so it withdrew nothing first. Now every land that replaces held edits is a claim, and so is its withdrawal: in a trial with only the first, a decision still overruled the plain drop.

- A land of one file that a dry run finds stale stays a plain edit, as it cannot land. As a claim it moved to a conflict with another id, which two tests caught.
- A conditional one is held, and not withdrawn, if it fails after it is saved.
- One with `--each-file` goes whole, and is parted if that is held. The parts are the very edits that a decision would keep, so they contend with it. An entry of a list contends with nothing, so it is
  withdrawn before it is sent, and for that moment is only in the copy.

A decision on one file that loses this race is left in an `overruled` conflict, like any other rival decision.

**Cost.** A land after `sync --merge` of a held change makes one more look and three more reads, and its claim is pending during the withdrawal. With 100 ms
between regions it takes about 0.9 s; it was not measured before.

**Test.** [`decision-during-a-second-land-doubles-no-line.py`](../../checks/bugs/tests/copies/decision-during-a-second-land-doubles-no-line.py),
[`landing.rs`](../../crates/cli/tests/cli/workdir/landing.rs).
