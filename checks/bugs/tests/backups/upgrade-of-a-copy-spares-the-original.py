# Input: `ogv serve repo` runs on data of 0.1. To try the last step first, the folder is copied and served at another port, and `cluster upgrade` is run on the copy.
# Without the fix: the command goes to the address in the copied layout. The original is raised for good. The copy stays at level 0.
# Right: the command acts on the server of the folder that it was given.
from clusterlab import *


def serve(*args):
    """With no admin's key, it leaves the level alone."""
    env = os.environ | {"OGV_HOME": f"{ROOT}/stranger"}
    server = spawn(OGV, "serve", *args, cwd=ROOT, env=env, stdout=subprocess.PIPE, text=True)
    return server, server.stdout.readline().strip()


def level(url):
    return int(cli("cluster", "status", "--url", url)["nodes"][0]["metrics"]["feature_level"])


unpack("copy-of-0.1-that-left-a-file")
shutil.copytree(f"{ROOT}/repo", f"{ROOT}/trial")
if not CONTROL:
    _, original = serve("repo")
_, trial = serve("trial", "--listen", "127.0.0.1:0")
cli("cluster", "upgrade", "trial", "--old-clients", "false")
if CONTROL:  # The original was not running meanwhile.
    _, original = serve("repo")
verdict(
    (level(original), level(trial)) == (0, 5),
    f"the original is at level {level(original)}, and the copy at {level(trial)}",
)
