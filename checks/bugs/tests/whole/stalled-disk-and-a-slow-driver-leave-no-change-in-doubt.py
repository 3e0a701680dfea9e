"""A change ends although its first witness's disk stalls, and its driver is too slow to ask the second in time.

West has sealed the `Publish` of Ada's conditional change, and cannot sync it. Bob edits another file. Then east, which
drives the change, is paused for 4 s, as a busy machine can be.

Wrong: north finds the trial old, tries the change again and refuses it. It stays in doubt until west's disk is back.
Right: north publishes what west has sealed. Ada has an outcome, `latest` is complete, and a backup and a rival work.
CONTROL=1 does not pause east.
"""

from stalled import *

landing = stall_a_publish()
fail_the_condition()
CONTROL or pause_the_driver()
landing.join(60), until(lambda: bob.latest() and bob.complete, 5)  # Until north hears from east again.
judge(landing)
