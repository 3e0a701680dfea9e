# A condition sees a last-moment edit

Area: Whole changes

**Found by** the simulator. A change with `if_unchanged` landed although an edit had landed between its look and its `Publish`.

**Cause.** Nothing compared again after the look.

**Fix.** The node tries such a claim once more as its `Publish` comes, on all that has been acknowledged. If the condition has failed it saves nothing, and the driver
withdraws.

**Test.** `checks/bugs/tests/whole/if-unchanged-sees-a-last-moment-edit.py`.

**Cost.** One more round trip between regions, and a trial, for a change with a condition. An edit that is saved at the same time as the `Publish` is still not seen.
