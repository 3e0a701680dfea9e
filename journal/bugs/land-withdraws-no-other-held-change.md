# A land withdrew a held change whose merge was given up

Area: Working copies

**Found by** a tester of the clients. `sync --merge` brought back two held lands. One was discarded, and the land of the other withdrew both.

**Cause.** A copy has one set of recalled edits, and forgot it only once all its paths were discarded.

**Fix.** A land first forgets each held change that has no file left among those paths. The discard cannot do that, as it works offline, and only the conflicts say which edits are one change. A second tester showed that my first version missed new files, and files whose `.yours` was removed. A discarded new file still counts if another has followed a moved directory.

**Test.** `checks/bugs/tests/copies/land-withdraws-no-other-held-change.py`, `land-withdraws-no-discarded-change-with-a-new-file.py` and `land-withdraws-no-change-whose-yours-was-removed.py`.

**Cost.** With several recalled files, one more pass over the index. After a discard, two more reads.
