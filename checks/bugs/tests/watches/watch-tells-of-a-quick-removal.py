"""Input: three regions. A runs `ogv watch --mine` in west, and has a line in each of five files. In east, B's edit of that
line is held, and 0.1 s later B decides for its own side, which takes A's line out of the tree. Meanwhile
1. west's node is frozen, for about a second; or
2. A's watch is paused, and the cluster restarts before it goes on.
Wrong: A's watch goes on, and never says `removed` for those files.
Right: it says so for each (docs/conflicts.md: "If a decision removes your lines, ... `ogv watch --mine` tell you").
Needs the `ogv` package.
"""

from lab import *


def untold(paths, is_restarted):
    b.land(*[ogv.create(path, "old\n") for path in paths], message="Start")
    stale = [b.read(path) for path in paths]
    a.latest()
    for path in paths:
        a.land(a.read(path).write("by A\n"), message="A")
    command = [OGV, "--json", "watch", "--mine", "--key", f"{ROOT}/a.key", "--url", west["url"]]
    watch = spawn(*command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    time.sleep(1)
    paused = watch.pid if is_restarted else west["pid"]
    os.kill(paused, signal.SIGSTOP)
    for file in stale:
        held = b.land(file.write("by B\n"), message="B")
        time.sleep(0.1)
        b.decide(b.conflicts(file.path)[0], keep=held.op)
        assert b.read(file.path).text == "by B\n"
    if is_restarted:
        cli("cluster", "down", f"{ROOT}/c")
        cli("cluster", "up", f"{ROOT}/c")
    os.kill(paused, signal.SIGCONT)
    time.sleep(8)
    watch.kill()
    notices = [notice for line in watch.stdout for notice in json.loads(line).get("notices", [])]
    return len(set(paths) - {notice["path"] for notice in notices if notice["happened"] == "removed"})


east, west, _ = cluster_up("c")
os.environ["OGV_URL"] = east["url"]
cli("key", "new", f"{ROOT}/a.key", "--name", "A", "--agent")
a, b = ogv.connect(key=f"{ROOT}/a.key"), ogv.connect()
frozen = untold([f"a{number}" for number in range(5)], False)
restarted = untold([f"b{number}" for number in range(5)], True)
is_right = not (frozen or restarted)
verdict(
    is_right,
    f"A was not told of {frozen} of 5 removals during a freeze, nor of {restarted} of 5 before a restart",
)
