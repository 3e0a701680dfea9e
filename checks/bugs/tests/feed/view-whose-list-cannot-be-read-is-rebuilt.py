"""A view with a bad sector in its list of runs is built again, like one with any other damage.

Steps: three nodes hold a file. east-1 is killed, and starts on a disk that fails each read of views/*/table/runs with EIO.
Wrong: the node opens the view again every second, never rebuilds it, and stays `starting`, though all its packs are sound.
Right: it becomes ready, as operating.md says of a damaged view.
CONTROL=1 puts the same fault on the view's runs themselves, and not on their list.
"""

# Known issue: A node that cannot read its view's `table/runs` file stays `starting` instead of rebuilding the view. [crash or hang]

from storelab import *

c = Cluster()
c.client("ada").land(ogv.create("a", "text\n"), message="start")
let_views_commit(c.dir)
c.kill("east-1")
table = list(Path(c.data("east-1")).glob("views/*/table/*"))
bad = [it for it in table if (it.name != "runs") == CONTROL] or unset("the view has no commit")
trace = ROOT / "trace"
fault = "-etrace=read,pread64", "-einject=read,pread64:error=EIO", *(f"-P{it}" for it in bad)
c.start("east-1", under=("strace", "-f", "-qq", "--seccomp-bpf", "-o", trace, *fault))
until(lambda: trace.exists() and "INJECTED" in trace.read_text(), 20) or unset("no read failed")
verdict(c.wait_ready("east-1", seconds=20), "east-1 is", c.health("east-1"), c.alarms())
