# Runs alone: it limits a wait, which every delay of 20 ms in a node can begin anew.
"""Input: nine nodes with `regional` placement. An agent in west keeps changing two files together, and west is cut off.
3 s later an agent in east changes the same lines of those two files, with a timeout of 15 s.
Without the fix: east has west's last claim and not its end. No node voids a claim while any group is out of reach, so
east's change waits for that rival until its time is up, and is neither landed nor held. So does every later one.
Right: it lands, or is at least held, within seconds.
Needs the `ogv` package.
"""

import threading

from lab import *


def change(repo, text):
    return repo.land(*[repo.read(path).write(text) for path in "ab"], message="Both")


def keep_changing():
    for number in range(200):
        if is_cut.is_set():
            return
        change(west, f"west {number}\n")


options = ["--nodes", "9", "--placement", "regional", "--round-trips", "400,400,400"]
urls = {node["region"]: node["url"] for node in cluster_up("c", *options)}
cli("key", "new", f"{ROOT}/west.key", "--name", "west", "--agent", "--url", urls["east"])
east, west = ogv.connect(urls["east"], timeout=15), ogv.connect(urls["west"], key=f"{ROOT}/west.key")
create_apart(west, {"a": "1\n", "b": "1\n"})
is_cut = threading.Event()
threading.Thread(target=keep_changing, daemon=True).start()
time.sleep(3)
cli("cluster", "cut", f"{ROOT}/c", "west")
is_cut.set()
time.sleep(3)
began = time.time()
try:
    got = "held" if change(east, "east\n").held else "landed"
except ogv.Error as error:
    got = f"{error.code}: {str(error).splitlines()[0]}"
took = time.time() - began
is_right = got in ("held", "landed") and took < 12
verdict(is_right, f"after {took:.1f} s, east's change: {got}")
