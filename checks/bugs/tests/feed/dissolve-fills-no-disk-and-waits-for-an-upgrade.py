"""Two groups, of which the second is retired. One heir's disk is nearly full. Later a region runs another release. It needs mount namespaces.
Right: `cluster dissolve` is refused both times, and changes nothing. With room and one release it goes through."""

from clusterlab import *

c = Cluster("--nodes", "6")
small_disks(c, "east-1")
ada, metrics = c.client("ada", "east-2"), lambda node: c.status()[node]["metrics"]
for number in range(30):  # A write goes to its file's group, and an empty group fills no disk.
    ada.land(ogv.create(f"{number}/a", "a\n"), message="Add")
until(lambda: metrics("east-2").get("store_bytes_of_group_1"), 60) or unset("the group has nothing")
c.admin("retire", "--group", "1")[0] and unset("it was not retired")
version = lambda: cli("cluster", "status", c.dir)["layout_version"]
before, ballast = version(), Path(c.data("east-1"), "ballast")


def refusal():
    until(c.is_ready, 60) or unset(c.status())
    status, answer = c.admin("dissolve", "--group", "1")
    return answer["error"]["message"] if status == 1 else str(answer)


def restart_north(**env):
    c.kill("north-1", "north-2")
    c.up(env=env)


ballast.write_bytes(bytes(shutil.disk_usage(ballast.parent).free - (4500 << 10)))
is_full = lambda disk: disk["disk_bytes"] > max(18 << 20, 4 * disk["disk_free_bytes"])
until(lambda: is_full(metrics("east-1")), 60) or unset("the disk did not fill")
full = refusal()
ballast.unlink()
restart_north(OGV_TEST_NEXT_RELEASE="1")
mixed, after = refusal(), version()
restart_north()
done = refusal()
right = "over 80%" in full and "different releases" in mixed and after == before and "removable" in done
verdict(right, full, mixed, done)
