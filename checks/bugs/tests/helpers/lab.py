"""What every script needs: the builds, a folder of its own, child processes, and ways to end."""

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import warnings
from pathlib import Path

import ogv

OGV, OLD = shutil.which(os.environ.get("OGV", "ogv")), os.environ.get("OGV_OLD", "ogv-0.1")
CONTROL = os.environ.get("CONTROL") == "1"
ROOT = Path(tempfile.mkdtemp(prefix="case-")).resolve()
CHILDREN = []

os.environ["OGV_HOME"] = str(ROOT / "home")
for name in ("OGV_URL", "OGV_KEY", "OGV_LABELS", "OGV_TIMEOUT"):
    os.environ.pop(name, None)
warnings.simplefilter("ignore", ogv.IncompleteWarning)
atexit.register(shutil.rmtree, ROOT, ignore_errors=True)


def leave(status):
    """Tidies up, and waits for no thread."""
    sys.stdout.flush()
    atexit._run_exitfuncs()
    os._exit(status)


def verdict(right, *got):
    print("right:" if right else "WRONG:", *(str(each)[:3000] for each in got))
    leave(0 if right else 1)


def unset(why):
    print(f"could not set the scene: {why}")
    leave(2)


def crashed(*error):
    traceback.print_exception(*error)
    leave(2)


sys.excepthook = crashed


def until(test, seconds, pause=0.1):
    """What `test` gives once that is true, or else at the end."""
    end = time.monotonic() + seconds
    while not (found := test()) and time.monotonic() < end:
        time.sleep(pause)
    return found


def spawn(*command, **options):
    child = subprocess.Popen(list(map(str, command)), **options)
    atexit.register(lambda: (child.kill(), child.wait()))
    CHILDREN.append(child)
    return child


def run(*args, binary=None, cwd=None, env=None, timeout=150):
    """The exit status of a command, and its JSON: the answer or the error."""
    done = subprocess.run(
        [binary or OGV, "--json", *map(str, args)],
        capture_output=True,
        text=True,
        errors="replace",
        cwd=cwd or ROOT,
        env=os.environ | (env or {}),
        timeout=timeout,
    )
    for text in (done.stdout, (done.stderr.strip().splitlines() or [""])[-1]):
        try:
            return done.returncode, json.loads(text)
        except ValueError:
            pass
    return done.returncode, done.stdout + done.stderr


def cli(*args, **options):
    """The answer of a command that must succeed."""
    status, answer = run(*args, **options)
    if status:
        unset(f"ogv {' '.join(map(str, args))}: {answer}")
    return answer


def small_file_system(folder, size):
    """The driver gives each script its own mounts."""
    os.makedirs(folder, 0o700, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "none", folder], check=True)
    atexit.register(subprocess.run, ["umount", "-l", folder])


def fill_disk(cluster, *nodes):
    """Their data must be on a small file system."""
    for node in nodes:
        with open(f"{cluster.data(node)}/ballast", "ab", buffering=0) as file:
            try:
                file.writelines(bytes(4096) for _ in range(1 << 16))
            except OSError:
                pass
