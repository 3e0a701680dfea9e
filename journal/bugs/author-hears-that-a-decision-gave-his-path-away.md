# An author hears that a decision gave his path away

Area: Watches and history

**Found by** a tester of clients. Keeping a held new file deleted the one that had the path, and its authors got no notice.

**Cause.** A notice of a removal came only from an edit that settles another. A decision over a path settles nothing: it deletes one file and names the other again.

**Fix.** The decision names such files in a label, and views tell their authors. A first attempt had views look for an edit that settles or adopts in another file, and failed, as there is none. Decisions that 0.4.0 made have no label, and make no notice.

**Test.** `checks/bugs/tests/watches/author-hears-that-a-decision-gave-his-path-away.py`.

**Cost.** A label, and a row in each view.
