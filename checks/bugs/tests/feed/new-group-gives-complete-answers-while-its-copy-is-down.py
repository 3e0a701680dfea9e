"""The seats of a group that was opened while they ran cannot be on old disks, so they need no word from a copy.

One node of west is down. The admin retires east's group, and three spare nodes form a new one. Its copy falls to that node.

Wrong: every answer is incomplete, and a backup fails with "the seats of replica group 2 have all restarted".
Right: the backup works, as it did a moment before.
CONTROL=1 has another node of west down.
"""

from storelab import *

c = Cluster((3, 3), "regional", ("east", "west"))
c.add("east-4", "east-5", "east-6")
c.wait_ready() or unset("the new nodes did not start")
c.client("ada").land(ogv.create("f", "text\n"), message="start")
c.kill("west-3" if CONTROL else "west-2")
backup = lambda: run("bundle", "export", "backup", "--force", "--url", c.url(), "--timeout", "4")
until(lambda: not backup()[0], 30) or unset("it failed before the retirement")
cli("cluster", "retire", c.dir, "--group", "0")["opened"] or unset("no group was opened")
c.client("ada", "east-4").land(ogv.create("g", "text\n"), message="in the new group")
verdict(until(lambda: not backup()[0], 12), backup())
