# A held delete that others make too

Area: Working copies

Found by a tester of the fixes to working copies and Git. A merge had brought a deleted file back, and others then deleted it. Every land was refused
for lack of that file.

**Cause.** The note of [half a held change](half-of-a-held-change.md) outlived the file.

**Fix.** It counts only while the file is there.

**Cost.** None that is known; not measured.

**Test.** [`held-delete-that-others-make-too.sh`](../../checks/bugs/tests/copies/held-delete-that-others-make-too.sh).
