# Input: while a watcher is away, a conflict opens in one file, and 1,500 more edits land in it. It goes on with `ogv watch --after TOKEN`.
# Wrong: the update has the newest 1,024 operations. The earlier ones and the open conflict are in no update, and nothing says so.
# Right: a watch goes on with no gap: each change, and each conflict that has opened (commands.md). With 1,000 edits it does.
from stress import *

up()
repo = ogv.connect()
repo.land(ogv.create("hot", "one\ntwo\nthree\n"), message="Add")
late, since = agent(repo, "late"), repo.latest()
old = late.read("hot")
ops = {repo.land(repo.read("hot").replace("one", "first"), message="Change").op}
time.sleep(1)
assert late.land(old.replace("one", "second"), message="Change").held
for n in range(1000 if CONTROL else 1500):
    ops.add(repo.land(repo.read("hot").append(f"{n}\n"), message="Append").op)
updates = [
    json.loads(line) for line in run("--json", "--timeout", 3, "watch", "--after", since).stdout.splitlines()
]
told = {op["op"] for update in updates for change in update["changes"] for op in change["ops"]}
conflicts = sum(len(update["conflicts"]) for update in updates)
verdict(
    ops <= told and conflicts == 1,
    f"told of {len(told & ops)} of {len(ops)} operations, and of {conflicts} of 1 conflict",
)
