"""Every seat starts on an empty disk that is wrongly called new, so nothing tells them that the cluster has run.
Wrong: Ada's session, her working copy or her token is given the empty tree, or her edit is acknowledged, or a sync removes her file.
Right: each fails, and works again once the old disks are back."""

from storelab import *

c = Cluster()
admin, at = ogv.connect(c.url(), timeout=5), ("--timeout", "5")
admin.land(ogv.create("first", "text\n"), message="Start")
token, read = admin.token, admin.read("first")
cli("clone", c.url(), "work")
c.kill(*c.names)
shutil.copytree(f"{c.dir}/nodes", ROOT / "old")
for node in c.names:
    shutil.rmtree(c.data(node))
    call_disks_new(f"{c.dir}/nodes/{node}")
c.start(*c.names)
c.wait_ready() or unset("they did not start")


def fails(call):
    try:
        call()
    except ogv.Error as error:
        return error.code != "not_found"
    return False


put("work/second", "text\n")
refused = {
    "list": fails(lambda: list(admin.ls())),
    "latest": fails(lambda: (admin.latest(), list(admin.ls()))),
    "read": fails(lambda: admin.read("first")),
    "create": fails(lambda: admin.land(ogv.create("new", "text\n"), message="Add")),
    "edit": fails(lambda: admin.land(read.write("new\n"), message="Edit")),
    "after": execute("ls", "--after", token, "--url", c.url(), *at).returncode,
    **{it: execute(*it.split(), *at, cwd=ROOT / "work").returncode for it in ("sync", "ls", "land -m Add")},
}
c.kill(*c.names)
shutil.rmtree(f"{c.dir}/nodes")
os.rename(ROOT / "old", f"{c.dir}/nodes")
c.start(*c.names)
c.wait_ready() or unset("they did not start on the old disks")
cli("land", "-m", "Add", cwd=ROOT / "work")
paths = {it.path for it in ogv.connect(c.url()).ls()}
verdict(all(refused.values()) and {"first", "second"} <= paths and (ROOT / "work/first").exists(), refused, paths)
