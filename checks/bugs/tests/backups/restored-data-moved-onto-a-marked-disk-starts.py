"""The backup of one node is restored to six, which have two groups. On each machine the admin runs `--new-disk`, and then moves the
contents of the folder's `data` to the data directory.
Wrong: a group that got no stream of the backup never begins, and no node serves. Right: all become `ready`.
CONTROL=1 moves the data first, and marks it then."""

from storelab import *

old = Cluster(regions=("east",))
ogv.connect(old.url()).land(ogv.create("first", "text\n"), message="Start")
cli("bundle", "export", "backup.bundle", "--url", old.url())
old.kill(*old.names)

names = [f"{region}-{n}" for region in ("east", "west", "north") for n in (1, 2)]
put("new-hosts", host_lines((name, *free_ports(1)) for name in names))
cli("cluster", "plan", "new-hosts", "--out", "cluster", "--restore", "backup.bundle")
for name in names:
    folder, data = ROOT / f"etc-{name}", ROOT / f"lib-{name}"
    subprocess.run(["cp", "-a", ROOT / "cluster/nodes" / name, folder], check=True)
    data.mkdir(0o700)
    CONTROL or cli("node", folder, "--data", data, "--new-disk")
    subprocess.run(["mv", *(folder / "data").iterdir(), data], check=True)
    CONTROL and cli("node", folder, "--data", data, "--new-disk")
    spawn(OGV, "node", folder, "--data", data, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

status = lambda: run("cluster", "status", "cluster", "--check", "--timeout", "3")
until(lambda: status()[0] == 0, 40, 0.5)
verdict((last := status())[0] == 0, last[1] if last[0] else "all are ready")
