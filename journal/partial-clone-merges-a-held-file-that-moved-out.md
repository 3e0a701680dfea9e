# A partial clone cannot merge a held file that has moved out

Area: Working copies

**Found by** a tester of the day's fixes, as a lead. Bob's edit was held, and Ada had moved the file out of the part that he had cloned.
`sync --merge` told him to land it first. That land was held again, and told him to run `sync --merge`. The move may come before or after his first land.

**Cause.** A sync leaves every changed file whose new path is outside the clone, even one whose change it has just recalled from a held land. See `elsewhere` in `crates/workdir/src/stage.rs`.

**Still open.** No fix has been tried. Nothing is lost: his edit stays in its conflict, and the land also names `ogv decide`.

**Test.** [`partial-clone-merges-a-held-file-that-moved-out.py`](../checks/bugs/tests/copies/partial-clone-merges-a-held-file-that-moved-out.py), which is expected to fail.
