# Input: Python signs a move of a binary file of 200 kB, and builds on it: it appends to the `data` of `change.applied_to(file)`, and writes
# that. It needs the `ogv` package.
# Wrong: that `data` is empty, so the second change replaces the whole file with the appended bytes, and lands.
# Right: `data` has the file's bytes, or `applied_to` raises an error.
import atexit
import json
import os
import shutil
import subprocess
import sys
import tempfile

OGV, T = os.environ.get("OGV", "ogv"), tempfile.mkdtemp()
os.environ["OGV_HOME"] = f"{T}/home"
os.environ.pop("OGV_KEY", None)
atexit.register(
    lambda: (subprocess.run([OGV, "cluster", "down", f"{T}/c"], capture_output=True), shutil.rmtree(T))
)


def need(holds, what):
    if not holds:
        print("could not set the scene:", what)
        sys.exit(2)


def cli(*args):
    done = subprocess.run([OGV, *args], capture_output=True, cwd=T)
    need(done.returncode == 0, done)
    return done.stdout


def start(files):
    os.environ["OGV_URL"] = json.loads(
        cli("cluster", "up", f"{T}/c", "--nodes", "1", "--regions", "1", "--json")
    )["nodes"][0]["url"]
    os.mkdir(f"{T}/base")
    for path, data in files.items():
        with open(f"{T}/base/{path}", "wb") as file:
            file.write(data)
    cli("import", f"{T}/base")


import ogv

data = b"\0" + os.urandom(200_000)
start({"model.bin": data})
repo = ogv.connect()
file = repo.read("model.bin")
move = repo.sign(file.move("weights.bin"), message="Move")
try:
    moved = move.applied_to(file)
except ogv.Error as error:
    print("refused:", error)
    sys.exit(0)
more = repo.sign(moved.write(moved.data + b"tail"), message="Append")
print("held:", [repo.send(change).held for change in (move, more)])
got = repo.read("weights.bin").data
print(f"the file has {len(got)} bytes, and should have {len(data) + 4}")
sys.exit(got != data + b"tail")
