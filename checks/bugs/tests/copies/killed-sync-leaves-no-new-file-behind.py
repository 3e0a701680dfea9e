# Ada moves lib to pkg. Bob adds lib/new, and his sync is killed as it is about to move that file. He syncs again, and lands. It needs strace.
# With CONTROL=1, it is not killed.
from single import *

serve(); repo = ogv.connect()
repo.land(*(ogv.create(f"lib/{n}", n + numbers(9)) for n in "ab"), message="Start"); w = clone("w", "--key", key("bob"))
repo.land(ogv.move_directory("lib", "pkg"), message="Rename"); put(w / "lib/new", "new\n")
calls = "rename,renameat,renameat2"
kill = ["strace", "-f", "-o", "/dev/null", "-P", "new", "-e", f"trace={calls}", "-e", f"inject={calls}:signal=KILL"]
first = run("sync", cwd=w, prefix=() if CONTROL else kill)
CONTROL or first.returncode == -signal.SIGKILL and (w / "pkg/a").exists() or unset(first)
said = first.stderr + "".join(run(*args, cwd=w, check=True).stderr for args in (["sync"], ["land", "-m", "Add"]))
repo.latest(); got = [it.path for it in repo.ls()]
verdict("pkg/new" in got or "has been moved" in said or repo.conflicts(), got, said)
