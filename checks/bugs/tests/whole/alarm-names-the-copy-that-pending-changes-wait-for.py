"""`regional` placement, with one node in each of three regions. North is down, and east's machine restarts while changes land.
Wrong: those stay pending, and nothing says why. Right: an alarm names north. Once that is back it ends, and their files take changes."""

from interrupted import *

c = reboot_amid_changes()
c.metrics("east-1")["pending_claims"] or unset("no attempt is pending")
until(lambda: "north-1" in str(c.alarms().get("east-1")), 40) or verdict(False, "the alarms are", c.alarms())
c.start("north-1")
until(lambda: c.wait_ready() and not c.alarms(), 40) or verdict(False, c.alarms())
failed = failures(c, 30)
verdict(not failed, failed)
