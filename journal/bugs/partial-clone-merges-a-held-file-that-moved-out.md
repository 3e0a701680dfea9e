# A partial clone cannot merge a held file that has moved out

Area: Working copies

**Found by** a tester of the day's fixes, as a lead. Bob's edit was held, and Ada had moved the file out of the part that he had cloned.
`sync --merge` told him to land it first. That land was held again, and told him to run `sync --merge`. The move may come before or after his first land.

**Cause.** A sync leaves every changed file whose new path is outside the clone, even one whose change it has just recalled from a held land. See `elsewhere` in `crates/workdir/src/stage.rs`.

**Fix.** `sync --merge` widens the clone to that one file, as landing a new file outside it does, and merges it there. A plain sync still leaves it, and names `--merge`.

**Test.** [`partial-clone-merges-a-held-file-that-moved-out.py`](../../checks/bugs/tests/copies/partial-clone-merges-a-held-file-that-moved-out.py).
