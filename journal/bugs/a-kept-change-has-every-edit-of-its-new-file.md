# A kept change has every edit of its new file

Area: Decisions

**Found by** a tester of the core. Two edits of a voided change's new file had landed. After a keep, one was nowhere.

**Cause.** The file was made anew from one end of its held edits.

**Fix.** It is made from [all the forks, joined](keep-all-leaves-a-deleted-line-out.md).

**Test.** `checks/bugs/tests/decisions/kept-change-has-every-edit-of-its-new-file.py`.

**Cost.** No calls or format. Latency was not measured.
