# Input: an agent's key has --expires. It lands two edits: one is held, and one is in the tree. The key expires, and is renewed as docs/commands.md says. Then a rival contests the second edit.
# The bug was: `status` and `conflicts --mine` list nothing, and `watch --mine` is silent, though both conflicts are open and name its edits.
# Right: they are the same key's edits, so all three tell of them.
from clusterlab import *

c = Cluster(*ONE)
c.import_files({"a": "old\n", "b": "old\n"})
bob = c.clone("bob")
key, ends = c.key("fixer", "--agent", "--expires", "1h" if CONTROL else "15s"), time.time() + 15.2
fixer = c.clone("fixer")
put(f"{bob}/a", "bob\n"), cli("land", "-m", "bob", cwd=bob)
put(f"{fixer}/a", "fixer\n")
if (
    not cli("land", "-m", "held", cwd=fixer)["held"]
    or len(cli("conflicts", "--mine", cwd=fixer)["conflicts"]) != 1
):
    unset("the first edit is not held")
put(f"{fixer}/b", "fixer\n"), cli("land", "-m", "in the tree", cwd=fixer)
time.sleep(max(0, ends - time.time()))
if not CONTROL:
    cli(
        "key",
        "grant",
        json.loads(get(key))["public"],
        "--name",
        "fixer",
        "--agent",
        "--expires",
        "8h",
        "--url",
        c.url(),
    )
watch = spawn(
    OGV,
    "--json",
    "watch",
    "--mine",
    "--timeout",
    "5",
    cwd=fixer,
    stdout=subprocess.PIPE,
    stderr=subprocess.DEVNULL,
    text=True,
)
time.sleep(1)
put(f"{bob}/b", "bob\n"), cli("land", "-m", "bob", cwd=bob)
notices = [
    notice["happened"]
    for line in watch.communicate()[0].splitlines()
    for notice in json.loads(line)["notices"]
]
status, mine = cli("status", cwd=fixer)["conflicts"], cli("conflicts", "--mine", cwd=fixer)["conflicts"]
verdict(
    len(status) == len(mine) == 2 and "contested" in notices,
    f"{len(c.conflicts())} conflicts are open; status lists {len(status)}, conflicts --mine {len(mine)}, and watch --mine says {notices}",
)
