"""`regional` placement, with one node in each of three regions. North is down, and east's machine restarts while changes land.
East cannot rule out that its disk is an old one, and that north has the `Publish` of an attempt that is pending.
Wrong: no change to the files of that attempt lands. Right: they do. CONTROL=1 keeps the machine's memory."""

from interrupted import *

failed = failures(reboot_amid_changes(), 10)
verdict(not failed, failed)
