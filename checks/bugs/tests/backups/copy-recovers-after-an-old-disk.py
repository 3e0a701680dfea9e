# Input: the one disk of a repository is put back from an older copy, and the steps for that in docs/operating.md are followed. A working copy had landed since that copy was taken.
# Without the fix: its `sync` and `land` exit 75, "try again", for ever. The node is `ready`, and `accept-loss` finds nothing, so the final error that tells it to clone again never comes.
# Right: when every seat is ready and none has the token's packs, the error is final and names the way on, or an admin can accept the loss.
from clusterlab import *

c = Cluster(*ONE)
c.import_files({"a": "0\n", "b": "0\n"})
ada = c.clone("ada")
c.kill("east-1")
shutil.copytree(c.data("east-1"), f"{ROOT}/older")
c.up()
put(f"{ada}/a", "1\n"), cli("land", "-m", "edit", cwd=ada)
c.kill("east-1")
if not CONTROL:
    shutil.rmtree(c.data("east-1")), os.rename(f"{ROOT}/older", c.data("east-1"))
c.up()
put(f"{ada}/b", "1\n")
for _ in range(3):
    answers = [run(*command, "--timeout", "8", cwd=ada) for command in (("sync",), ("land", "-m", "edit"))]
    lost = cli("cluster", "accept-loss", c.dir, "--yes")["lost"]
said = [(status, answer.get("error", {}).get("message")) for status, answer in answers]
verdict(
    all(status != 75 for status, _ in said),
    f"sync and land: {said}; accept-loss finds {lost}; the node is {c.status()['east-1']['health']}",
)
