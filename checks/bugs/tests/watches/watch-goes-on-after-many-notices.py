# Input: `ogv watch --mine` is running. Its key's change to 5,000 files is held. Then one more edit of that key is held.
# Wrong: the watch prints the same update with the same token, over and over at full speed, and never tells of the later edit. Python's does too.
# Right: it goes on from the 4,096 notices that fit one answer, and tells of the later edit. With 1,000 files it does.
from stress import *

up()
repo, paths = ogv.connect(), [f"d/{n}" for n in range(1000 if CONTROL else 5000)]
repo.land(*[ogv.create(path, "old\n") for path in [*paths, "later"]], message="Add")
worker = agent(repo, "worker")
stale, later = worker.read_many(paths), worker.read("later")
repo.land(*[file.write("rival\n") for file in repo.read_many([paths[0], "later"])], message="Rival")
with open(ROOT / "heard", "w") as heard:
    watch = subprocess.Popen(
        [OGV, "--json", "--key", ROOT / "worker.key", "watch", "--mine"],
        stdout=heard,
        stderr=subprocess.DEVNULL,
    )
atexit.register(watch.kill)
time.sleep(2)
assert worker.land(*[file.write("mine\n") for file in stale], message="Codemod").held
time.sleep(2)
last = worker.land(later.write("mine\n"), message="Later")
assert last.held
time.sleep(15)
watch.kill()
updates = [json.loads(line) for line in (ROOT / "heard").read_text().split("\n")[:-1]]
is_told = any(notice["op"] == last.op for update in updates for notice in update["notices"])
verdict(
    is_told,
    f"{len(updates)} updates with {len({it['token'] for it in updates})} tokens; told of the later edit: {is_told}",
)
