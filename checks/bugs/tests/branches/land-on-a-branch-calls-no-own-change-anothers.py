"""The only author lands `a` on main, and then from the same copy lands `b` with `--branch`.
Wrong: that says that others have changed `a`. Right: it names nothing. `CONTROL=1` syncs between the two.
A land looks for such files for only 300 ms, so on a busy machine this may pass."""
from clusterlab import *

url, work = Cluster(*ONE).as_default().url(), ROOT / "work"
cli("clone", url, work)
put("work/a", "one\n")
cli("land", "-m", "First", cwd=work)
CONTROL and cli("sync", cwd=work)
put("work/b", "two\n")
named = cli("land", "-m", "Second", "--branch", "aside", cwd=work)["others_changed"]
verdict(not named, named)
