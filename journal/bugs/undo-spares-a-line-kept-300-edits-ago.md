# An undo spares a line that was kept 300 edits ago

Area: Undo

**Found by** a tester of lines. After 300 appends, the undo of a merge removed a line that a later decision had kept.

**Cause.** Besides its targets, an undo traced the file's last 256 edits, within 32,768 gaps. The later decision was not among them, so its vote was not counted.

**Fix.** The window is gone. A trace has each edit since the oldest target that has touched one of the targets' lines or a neighbour of those, or was held and meant to (`crates/reduce/src/file/related.rs`). Its age and size do not matter.

Tracing all edits since the target was not built. By reading, a line that is rewritten 23,000 times would then pass the limit on following gone lines, and bar every older undo in its file.

**Test.** `checks/bugs/tests/undo/undo-spares-a-line-kept-300-edits-ago.py`.

**Cost.** A node reads every record of the file since the oldest target, and so takes longer for an old target in a busy file. That was not timed.
