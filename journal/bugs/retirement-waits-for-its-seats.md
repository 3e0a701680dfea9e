# A group that was retired without a seat could not close

Area: The feed and the layout

**Found by** a review of the checks: the script for this had been changed to accept the failure. If a second seat of that group failed, no whole change landed.

**Cause.** A group closes on the last word of every seat. To close on a majority gives wrong answers.

**Fix.** `cluster retire` refuses while a seat is down. `--force` is for a disk that is filling meanwhile. The nodes' own retiring already needs every seat's load.

**Test.** `checks/bugs/tests/feed/retirement-waits-for-a-seat-that-is-down.py`.

**Cost.** The seat must be started or replaced first.
