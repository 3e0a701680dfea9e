"""A throw-away cluster. The binary comes from $OGV."""

import atexit
import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
import warnings
from pathlib import Path

import ogv

OGV = os.environ.get("OGV", "ogv")
ROOT = Path(tempfile.mkdtemp(prefix="ogv-case-"))
CLUSTER = str(ROOT / "cluster")
os.environ["OGV_HOME"] = str(ROOT / "home")
for name in ("OGV_URL", "OGV_KEY"):
    os.environ.pop(name, None)
warnings.simplefilter("ignore", ogv.IncompleteWarning)
atexit.register(shutil.rmtree, ROOT, ignore_errors=True)


def no_scene(kind, error, trace):
    traceback.print_exception(error)
    print("could not set the scene", flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = no_scene


def cli(*args, cwd=None):
    done = subprocess.run(
        [OGV, "--json", *map(str, args)], capture_output=True, text=True, cwd=cwd, timeout=90
    )
    assert done.returncode == 0, done
    return json.loads(done.stdout or "null")


def up(*options):
    """Starts a cluster, and gives the URLs of each region."""
    atexit.register(cli, "cluster", "down", CLUSTER)
    nodes = cli("cluster", "up", CLUSTER, "--name", "admin", *options)["nodes"]
    return {n["region"]: ",".join(m["url"] for m in nodes if m["region"] == n["region"]) for n in nodes}


def agent(name, url, **options):
    cli("key", "new", ROOT / name, "--name", name, "--agent", "--url", url)
    return ogv.connect(url, key=ROOT / name, **options)


def verdict(right, got):
    print("right:" if right else "WRONG:", got)
    sys.exit(0 if right else 1)
