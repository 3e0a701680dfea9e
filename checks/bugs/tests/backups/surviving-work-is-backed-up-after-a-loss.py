# Input: a lone node's packs are put back from an older copy, and its view is newer. There is the alarm. The admin follows "When saved work is lost".
# Right: each step of the manual works, and the backup that it advises has the work that survives.
from clusterlab import *

c = Cluster(*ONE)
c.import_files({"a": "survives\n"})
c.admin("down")
shutil.copytree(f"{c.data('east-1')}/packs", f"{ROOT}/old")
c.up()
c.import_files({"b": "lost\n"})


def newest(pattern):
    return max((it.stat().st_mtime for it in Path(c.data("east-1")).glob(pattern)), default=0)


saved = newest("packs/*.log")
# A commit that ends just after the save may have begun before it. If it did not, there is no other to wait for.
until(lambda: newest("views/*/table/runs") > saved + 2, 60)
c.admin("down")
if not CONTROL:
    shutil.rmtree(f"{c.data('east-1')}/packs")
    os.rename(f"{ROOT}/old", f"{c.data('east-1')}/packs")
c.up()
CONTROL or until(lambda: c.admin("accept-loss")[1].get("lost"), 30) or unset("there is no alarm")
cli("cluster", "accept-loss", c.dir, "--yes")
cli("bundle", "export", "whole.bundle", "--url", c.url())
copy = Cluster(*ONE, "--restore", f"{ROOT}/whole.bundle", name="copy")
verdict(
    copy.tree() == {"a": "survives\n"} | ({"b": "lost\n"} if CONTROL else {}), f"the backup has {copy.tree()}"
)
