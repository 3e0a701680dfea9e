"""Input: nine nodes with `regional` placement. An agent in west keeps changing two files together, and west is cut off.
3 s later an agent in east changes the same lines of those two files, with a timeout of 15 s.
Without the fix: east has west's last claim and not its end. No node voids a claim while any group is out of reach, so
east's change waits for that rival until its time is up, and is neither landed nor held. So does every later one.
Right: it lands, or is at least held, within seconds (docs/operating.md: during the cut, it "lands whole on each side").
Needs the `ogv` package.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import warnings

import ogv

OGV, root = os.environ["OGV"], tempfile.mkdtemp(prefix="regional")
os.environ["OGV_HOME"] = f"{root}/home"
for name in ("OGV_URL", "OGV_KEY"):
    os.environ.pop(name, None)
warnings.simplefilter("ignore", ogv.IncompleteWarning)


def cli(*args):
    done = subprocess.run([OGV, "--json", *args], capture_output=True, text=True)
    if done.returncode != 0:
        print("could not set the scene:", done.stdout, done.stderr)
        sys.exit(2)
    return json.loads(done.stdout or "null")


def change(repo, text):
    return repo.land(*[repo.read(path).write(text) for path in "ab"], message="Both")


def keep_changing():
    for number in range(200):
        if is_cut.is_set():
            return
        change(west, f"west {number}\n")


try:
    options = ["--nodes", "9", "--placement", "regional", "--round-trips", "400,400,400"]
    urls = {node["region"]: node["url"] for node in cli("cluster", "up", f"{root}/c", *options)["nodes"]}
    cli("key", "new", f"{root}/west.key", "--name", "west", "--agent", "--url", urls["east"])
    east, west = ogv.connect(urls["east"], timeout=15), ogv.connect(urls["west"], key=f"{root}/west.key")
    west.land(ogv.create("a", "1\n"), ogv.create("b", "1\n"), message="Start")
    is_cut = threading.Event()
    threading.Thread(target=keep_changing, daemon=True).start()
    time.sleep(3)
    cli("cluster", "cut", f"{root}/c", "west")
    is_cut.set()
    time.sleep(3)
    began = time.time()
    try:
        got = "held" if change(east, "east\n").held else "landed"
    except ogv.Error as error:
        got = f"{error.code}: {str(error).splitlines()[0]}"
    took = time.time() - began
finally:
    subprocess.run([OGV, "cluster", "down", f"{root}/c"], capture_output=True)
    shutil.rmtree(root)
is_right = got in ("held", "landed") and took < 12
print(f"{'ok' if is_right else 'VIOLATION'}: after {took:.1f} s, east's change: {got}")
sys.exit(not is_right)
