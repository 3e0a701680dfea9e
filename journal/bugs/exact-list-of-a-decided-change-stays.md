# An exact list of a decided change stays

Area: Watches and history

Found by the independent check of the promises. Two lists of conflicts at one token differed: the later one lacked a rival of a held change of over 64
files.

**Cause.** A list that has only some files of a held change, because of a scope or of the 64 that a page holds, asks for the rest. That second call
let the nodes skip a conflict that had been decided since, which is cheap, even when the list was exact.

**Fix.** An exact list makes an exact second call. Watches and ordinary lists still skip.

**Test.** `checks/bugs/tests/watches/exact-list-of-a-decided-change-stays.py`.

**On the way.** The first record was lost, so the cause was found by reading, and then shown with a scope in place of 64 files.

**Cost.** An exact list at an old token pays, for each such change, one more look at the files contested since. Not measured.
