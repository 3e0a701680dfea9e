# Input: two tasks on one AsyncRepository each raise a counter by one, with `remake` and the same message. It needs the `ogv` package.
# Wrong: when they sign within one millisecond they make the very same operation. Both are told that it landed, with no conflict,
# and the counter rises by one.
# Right: it rises by two, or an `equal` conflict is open.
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


import asyncio

import ogv


async def main():
    repo, lost = await ogv.connect_async(), 0

    def add_one(file):
        return file.write(f"{int(file.text) + 1}\n")

    for round in range(30):
        await repo.land(ogv.create(f"count{round}", "0\n"), message="Start")
        file = await repo.read(f"count{round}")
        results = await asyncio.gather(
            *[repo.land(add_one(file), message="Count one", remake=add_one) for _ in range(2)]
        )
        is_clean = all(it.saved and not it.held and not it.conflicts for it in results)
        lost += (
            is_clean and (await repo.read(file.path)).text != "2\n" and not await repo.conflicts(file.path)
        )
    print(f"in {lost} of 30 rounds both were told that they had landed, and the counter is 1")
    return lost > 0


start({"README": b"x\n"})
sys.exit(asyncio.run(main()))
