# Needs version 0.1.
# Input: `ogv serve repo` runs 0.2 on data of 0.1. To try the last step first, the folder is copied and served at another port, and `cluster upgrade` is run on the copy.
# Without the fix: the command goes to the address in the copied layout. The original is raised to level 4 for good, and refuses 0.1 clients' writes. The copy stays at level 0.
# Right: the command acts on the server of the folder that it was given.
from oplab import *


def serve(binary, *args):
    server = spawn(
        binary, "serve", *args, cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    )
    return server, server.stdout.readline().strip()


def level(url):
    return int(cli("cluster", "status", "--url", url)["nodes"][0]["metrics"]["feature_level"])


old, _ = serve(OLD, "repo", "--name", "admin")
old.kill(), old.wait()
shutil.copytree(f"{ROOT}/repo", f"{ROOT}/trial")
if not CONTROL:
    _, original = serve(OGV, "repo")
_, trial = serve(OGV, "trial", "--listen", "127.0.0.1:0")
cli("cluster", "upgrade", "trial", "--old-clients", "false")
if CONTROL:  # The original was not running meanwhile.
    _, original = serve(OGV, "repo")
verdict(
    (level(original), level(trial)) == (0, 4),
    f"the original is at level {level(original)}, and the copy at {level(trial)}",
)
