"""An agent adds 2,400 files in 600 quick changes while the mirror is down. It is started again.
Wrong: Git gives them to the exporter. Right: to their author. `CONTROL=1` adds 1,200."""

from concurrent.futures import ThreadPoolExecutor

from single import *

serve()
M, ada = ROOT / "m.git", ogv.connect(key=key("ada", "--agent"))
fill({"start": "\n"}), cli("git", "export", M)


def work(n):
    ada.land(*(ogv.create(f"{n}/{name}", "ada\n") for name in ("ab" if CONTROL else "abcd")), message="Add")


list(ThreadPoolExecutor(20).map(work, range(600)))
start([OGV, "git", "export", M, "--follow"], stdout=subprocess.PIPE).stdout.readline()
author = git(M, "log", "-1", "--format=%an", "ogv", "--", "300/a")
verdict(author == "ada", author)
