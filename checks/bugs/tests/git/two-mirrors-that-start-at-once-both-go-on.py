"""Two mirrors start at once into one branch of one Git repository. There are five tries.
Wrong: one exits in its first round, as it "cannot write" there. Right: both end that round. `CONTROL=1` starts them in turn."""

from clusterlab import *

Cluster(*ONE).as_default().client("ada").land(ogv.create("a", "line\n"), message="Add")
pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
for repo in (ROOT / f"{number}.git" for number in range(5)):
    git(".", "init", "--bare", repo)
    mirrors = (spawn(OGV, "git", "export", repo, "--follow", **pipes) for _ in range(2))
    for mirror in mirrors if CONTROL else list(mirrors):
        mirror.stdout.readline() or verdict(False, mirror.stderr.read())
verdict(True)
