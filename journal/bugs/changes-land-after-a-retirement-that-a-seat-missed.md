# A retirement that a seat missed closes no group

Area: The feed and the layout

**Found by** reading [the fix for retired groups](changes-land-while-a-retired-group-has-no-majority.md). This is still open.

**Cause.** A group is closed only with every seat's last word, and a seat that is down gives none.

**Fix.** None was tried. A majority's last words would not do, as the third seat may still hold a pack.

**Test.** `checks/bugs/tests/feed/changes-land-after-a-retirement-that-a-seat-missed.py`.

**Cost.** None.
