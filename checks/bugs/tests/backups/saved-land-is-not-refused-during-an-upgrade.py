"""A land that the cluster has saved is never refused for good, so its working copy does not sign it a second time.

Under release 0.3, whose binary OGV_OLD names, Ada adds a line to two files. Her land is saved, but the nodes are stopped for the
upgrade before it is confirmed, so her copy keeps it. The nodes start with the new binary. She runs `land` again with that
binary, just before the admin runs `cluster upgrade`, and once more afterwards. Any conflict is then decided as it suggests.

Wrong: the first of those lands fails for good with `forbidden`, "only its author's key can land it", although that is her key.
Her copy forgets the land and signs another. That lands, the first turns up as a held change, and the suggested decision puts
her line in each file twice.
Right: her line is in each file once.
CONTROL=1 leaves out the land before `cluster upgrade`.
"""

# Known issue: UNWRITTEN saved-land-is-not-refused-during-an-upgrade [wrong answer]

from clusterlab import *

OLD = os.environ.get("OGV_OLD") or os.environ.get("OLD_OGV") or unset("OGV_OLD names no binary of 0.3")
c = Cluster(binary=OLD)
c.import_files({"a": "old\n", "b": "old\n"}, binary=OLD)
ada = c.clone("ada", OLD)
for path in "ab":
    put(f"{ada}/{path}", "old\nnew\n")
land = lambda *options, **how: run("land", "-m", "add a line", *options, cwd=ada, **how)
c.signal(signal.SIGSTOP, "west-1", "north-1")
land("--timeout", "4", binary=OLD)[0] == 75 or unset("the land was confirmed")
os.path.exists(f"{ada}/.ogv/landing") or unset("the land is not kept")
c.kill(*c.nodes)
c.up()
until(c.conflicts, 20) or unset("the land was not saved")

early = CONTROL or land("--timeout", "4")
cli("cluster", "upgrade", c.dir)
until(lambda: not land()[0], 20) or unset("no land succeeds")
until(lambda: all(kind != "pending_change" for kind, _ in c.conflicts()), 20)
left = cli("conflicts", cwd=ada)["conflicts"]
for conflict in left:
    cli("decide", conflict["id"], "--all", cwd=ada)
verdict(
    c.tree() == dict.fromkeys("ab", "old\nnew\n"),
    c.tree(),
    [(it["kind"], it["suggested"]) for it in left],
    f"the early land gave {early}",
)
