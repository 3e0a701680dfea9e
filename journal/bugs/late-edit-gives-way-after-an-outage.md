# A late edit gives way after an outage

Area: Whole changes

**Found by** a tester who recorded clients under faults. The cluster had no majority for 8 s just before a stalled edit was saved. That edit displaced later work for good.

**Cause.** A node judged by cuts of the last 5 s, and notes none while nothing can be saved.

**Fix.** It keeps its last 240, however old. If it judges by an old one, it catches up first, and leaves alone a file that has changed since the late pack: it may have been away itself.

**Test.** `checks/bugs/tests/whole/late-edit-gives-way-after-an-outage.py`.

**Cost.** None that is known; not measured.
