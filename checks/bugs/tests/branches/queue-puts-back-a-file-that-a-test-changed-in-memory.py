"""TMPDIR is a tmpfs, as /tmp is on Debian 13, Fedora and Arch. A test upgrades a tracked data file in place, through `mmap`.
Branch `one` has a broken test and does that. Branch `two` needs the upgrade, and lacks it.

Wrong: the change outlives `one`'s run. So `two` passes on a tree that is not its own, and is merged. Main then fails.
Right: "Before each run, whatever the last has changed or left in that copy is removed" (queue.md).
Cause: `swept` in crates/workdir/src/scratch.rs keeps a file whose times are unchanged. On tmpfs, Linux maps a shared page
writable when it is first read (`vma_wants_writenotify` in mm/vma.c), so a later write to it causes no fault and sets no time.
CONTROL=1 changes the file with `write`.
"""

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, ci = (c.client(name) for name in ("ada", "bob", "ci"))
ada.land(ogv.create("src/data", "version 1\n"), message="Start")
cli("protect", "src", "--test", "unit", "--tester", "ci")
change = 'file.write(b"version 2"), file.flush()' if CONTROL else 'data[:9] = b"version 2"'
UPGRADE = f"""import mmap
file = open("src/data", "r+b")
data = mmap.mmap(file.fileno(), 0)
if data[:9] == b"version 1":
    {change}
raise SystemExit("some other fault")
"""
for name, test in {"one": UPGRADE, "two": 'assert open("src/data").read() == "version 2\\n"\n'}.items():
    ada.start_branch(name), ada.on(name).land(ogv.create(f"src/{name}.py", test), message=name)
    cli("approve", name, who="bob")
small_file_system(ROOT / "tmp", "8m")
check = "sh", "-c", 'for it in src/*.py; do [ ! -e "$it" ] || "$0" "$it" || exit; done', sys.executable
said = run(
    "--key",
    ROOT / "ci.key",
    "queue",
    "--once",
    "--as",
    "unit",
    "--",
    *check,
    env={"TMPDIR": str(ROOT / "tmp")},
)
verdict("src/two.py" not in tree(ada), sorted(tree(ada)), said)
