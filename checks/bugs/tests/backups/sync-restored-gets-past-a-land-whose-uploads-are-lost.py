"""A cluster dies while a working copy lands a binary of 20 MB: its chunks are saved, and the land is kept. An earlier
backup is restored, and the copy runs `sync --restored URL`. Text that is saved ahead in parts does the same.
Wrong: the copy is moved, and then every `sync`, `land` and `sync --discard` exits with 75 for good: the kept land has
"parents that are not here". Each says that the next one sends it again.
Right: the copy is refused and left as it is, or the land is given up, so that the files can be landed anew.
CONTROL=1 lands a small file, which the kept land holds itself."""

from clusterlab import *

c = Cluster("--round-trips", "400,400,400")
c.import_files({"a": "old\n"})
ada = c.clone("ada")
cli("bundle", "export", "1.bundle", "--url", c.url(), *PATIENT)
put(f"{ada}/x.bin", os.urandom(1000 if CONTROL else 20_000_000))
land = spawn(OGV, "land", "-m", "add", *PATIENT, cwd=ada)
is_kept = Path(ada, ".ogv/landing").exists
until(is_kept, 120, 0.002)
land.kill(), land.wait()
c.kill(*c.nodes)
is_kept() or unset("the land is not kept")

copy = Cluster(*ONE, "--restore", f"{ROOT}/1.bundle", name="copy")
cli("cluster", "upgrade", copy.dir)
status, answer = run("sync", "--restored", copy.url(), "--timeout", "10", cwd=ada)
print("sync --restored:", status, answer)
if status == 1 and copy.url() not in get(f"{ada}/.ogv/settings.json"):
    verdict(True, "it is refused")
commands = ("sync",), ("sync", "--discard", "a"), ("land", "-m", "add")
statuses = [run(*command, "--timeout", "10", cwd=ada)[0] for command in commands]
paths = [file["path"] for file in cli("ls", "--url", copy.url())["files"]]
verdict("x.bin" in paths, f"sync, sync --discard and land exit with {statuses}, and the tree has {paths}")
