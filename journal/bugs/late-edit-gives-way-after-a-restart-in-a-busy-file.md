# A late edit gives way after a prompt restart, and in a busy file

Area: Whole changes

**Found by** a tester of [the fixes for late edits](late-edit-gives-way-after-a-restart.md). After all nodes restarted, an edit that had stalled displaced landed work for good. That took another edit of the file meanwhile, or a landing in the last three seconds.

**Cause.** A node that had been out of touch could not tell whether the late pack was saved just now or long ago. So it acted only if that had the file's last operation, by stamps. And no kept cut had the work of the last seconds.

**Fix.** Such a node asks most seats of the pack's group whether it has stood there. If not, it has only just been saved. So it had stalled by the time that any pack was sealed 2 s after it and without it, and that pack's work is put back too.
This answers both objections to judging by the packs' times. If the pack has stood, a file is left alone only if it has work that rests on that pack.

**Test.** `checks/bugs/tests/whole/late-edit-gives-way-after-a-prompt-restart.py` and `late-edit-gives-way-after-a-restart-in-a-busy-file.py`.

**Cost.** After a start or an outage, one question for each stream that has grown. The file `stood` lists every stream.
