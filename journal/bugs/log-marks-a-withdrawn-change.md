# The log marks a withdrawn change

Area: Watches and history

**Found by** a tester of the page. A decision that came too late, or a change whose condition had failed, was listed like one that had landed.

**Cause.** A log lists a claim whatever its end. Only [the page](page-says-what-a-decision-did.md) looked up the steps, and it looked once, so Activity never marked a row that it had first seen while it was landing.

**Fix.** The log itself says `withdrawn`, so every interface does. That is so if every attempt at the change is withdrawn, and for a part, if every claim that lists it is.
Activity sends the ids of its rows with each poll, and they are looked up again if the cut has moved.

**Tests.** `checks/bugs/tests/watches/log-marks-a-withdrawn-change.py`, and `test_activity_marks_a_change_that_is_withdrawn_after_it_was_shown` in `crates/ui/tests/test_ui_views.py`.

**Cost.** One more small call for each change that a log lists, 32 at a time, and up to 120 a second for Activity. On a crowded machine, `ogv log` of 5,000 changes went from 0.5 s to between 0.9 and 1.6 s.
