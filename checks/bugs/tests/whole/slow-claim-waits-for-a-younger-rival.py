"""Input: one node, default placement, no crash. Three changes, each to two files, are signed in the order old, mid, young.
Mid shares a line with each of the others. Old is stale, so it will be held. Mid's request takes 1.1 s to arrive, and the
answers to the others' first calls take a few tenths of a second. So mid's look finds both pending, and old then ends.
Without the fix: mid publishes without waiting for young, which had looked before mid was saved, and publishes too.
Young's change is split for good: one of its files is in the tree, and the other is held.
Right: each change is in the tree whole, or held whole. CONTROL=1 leaves out old."""

import itertools
from concurrent.futures import ThreadPoolExecutor, wait

from wires import *

admin, pool = up(), ThreadPoolExecutor()
relays = {name: Relay() for name in ("old", "mid", "young")}
repos = {name: agent(admin, name, relay.url) for name, relay in relays.items()}


def play(folder):
    """Ends the script if a change is split. Says whether all went quickly enough that young did not look again."""
    admin.land(*(ogv.create(f"{folder}/{path}", "base\n") for path in "abcd"), message="Start")
    files, changes, sends = {"old": "ab", "mid": "bc", "young": "cd"}, {}, {}
    for name, repo in repos.items():
        repo.latest()
        edits = (repo.read(f"{folder}/{path}").write(f"{name}\n") for path in files[name])
        changes[name] = repo.sign(*edits, message=f"{folder} {name}")
    admin.land(admin.read(f"{folder}/a").write("newer\n"), message="Make old stale")

    def send(name):
        relays[name].answers.clear()
        sends[name] = pool.submit(repos[name].send, changes[name])

    def await_look(name):
        until(lambda: any(it.message == f"{folder} {name}" for it in admin.log(limit=20)))
        time.sleep(0.05)  # The look is in the same call as the save.

    relays["mid"].requests.clear()
    send("mid")
    time.sleep(1.1)  # The fault: a slow request.
    began, others = time.monotonic(), ["young"] if CONTROL else ["young", "old"]
    for name in others:
        send(name)
        await_look(name)
    relays["mid"].requests.set()
    await_look("mid")
    for name in others[1:] + ["mid", "young"]:
        was_quick = time.monotonic() - began < 0.95
        relays[name].open()
        wait([sends[name]], timeout=0.2)
    told = {name: "held" if it.result().held else "landed" for name, it in sends.items()}
    admin.latest()
    tree = {it.path[-1]: it.text.strip() for it in admin.checkout(folder)}
    if split := [name for name, paths in files.items() if len({tree[path] == name for path in paths}) > 1]:
        conflicts = [(it.kind, it.path) for it in admin.conflicts()]
        verdict(False, f"split: {split}, told {told}, tree {tree}, conflicts {conflicts}")
    return was_quick


# Without the fix, about half of the quick rounds split a change.
quick = list(itertools.islice(filter(play, (f"d{number}" for number in range(60))), 8))
quick or unset("young was always too slow, and looked again")
verdict(True, f"no change was split in {len(quick)} quick rounds")
