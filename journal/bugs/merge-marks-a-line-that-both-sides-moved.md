# A merge marks a line that both sides moved

Area: Working copies

**Found by** a tester of clients. Two people moved one line to different places, and `sync --merge` gave it twice with no markers. If one had deleted it, the line came back.

**Cause.** Both sides take the line out of its old place, which passes for one change made twice. Git imports had a test for that, and a sync had none.

**Fix.** A sync uses the same test. Its markers then run from the line's old place to its new ones.

**On the way.** One pair of markers around all changes would have been less code. It was not built, as choosing a side there would take back changes that have nothing to do with the line.
The first version counted the line in the markers' base too, and so missed it if its old place had another clash. A tester of the fix found that ([test](../../checks/bugs/tests/copies/merge-marks-a-moved-line-beside-another-clash.py)).

**Test.** [`merge-marks-a-line-that-both-sides-moved.py`](../../checks/bugs/tests/copies/merge-marks-a-line-that-both-sides-moved.py).

**Cost.** One more pass over each merged file. Not measured.
