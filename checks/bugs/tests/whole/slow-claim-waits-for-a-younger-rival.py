"""Input: one node, default placement, no crash. Three changes, each to two files, are signed in the order old, mid, young.
Mid shares a line with each of the others. Old is stale, so it will be held. Mid's request takes 1.1 s to arrive, and the
answers to the others' first calls take a few tenths of a second. So mid's look finds both pending, and old then ends.
Without the fix: mid publishes without waiting for young, which had looked before mid was saved, and publishes too.
Young's change is split for good: one of its files is in the tree, and the other is held.
Right: each change is in the tree whole, or held whole. CONTROL=1 leaves out old."""

from concurrent.futures import ThreadPoolExecutor, wait

from wires import *

admin = up()
admin.land(*(ogv.create(path, "base\n") for path in "abcd"), message="Start")
files = {"old": "ab", "mid": "bc", "young": "cd"}
relays, repos, changes, sends, pool = {}, {}, {}, {}, ThreadPoolExecutor()
for name, paths in files.items():
    relays[name] = Relay()
    repos[name] = repo = agent(admin, name, relays[name].url)
    changes[name] = repo.sign(*(repo.read(path).write(f"{name}\n") for path in paths), message=name)
admin.land(admin.read("a").write("newer\n"), message="Make old stale")


def send(name):
    relays[name].answers.clear()
    sends[name] = pool.submit(repos[name].send, changes[name])


def await_look(name):
    until(lambda: any(it.message == name for it in admin.log(limit=20)))
    time.sleep(0.05)  # The look is in the same call as the save.


relays["mid"].requests.clear()
send("mid")
time.sleep(1.1)  # The fault: a slow request.
began, others = time.monotonic(), ["young"] if os.environ.get("CONTROL") else ["young", "old"]
for name in others:
    send(name)
    await_look(name)
relays["mid"].requests.set()
await_look("mid")
for name in others[1:] + ["mid", "young"]:
    assert time.monotonic() - began < 0.95, "young was too slow, and would look again"
    relays[name].open()
    wait([sends[name]], timeout=0.2)
told = {name: "held" if it.result().held else "landed" for name, it in sends.items()}
admin.latest()
tree = {it.path: it.text.strip() for it in admin.checkout()}
split = [name for name, paths in files.items() if len({tree[path] == name for path in paths}) > 1]
verdict(
    not split,
    f"split: {split}, told {told}, tree {tree}, conflicts {[(it.kind, it.path) for it in admin.conflicts()]}",
)
