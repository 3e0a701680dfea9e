"""A sandbox covers `config` with stubs for six files, and the real README. Bob edits another file, and lands.
Right: main gets no stub. `CONTROL=1` has a stub for the README too."""

# Needs root: it mounts.
from desk import *

ada, work = up(), ROOT / "work"
files = {f"config/{name}": f"The real {name}\n" for name in ("README", *"abcdef")}
create(ada, files | {"code": "old\n"})
cli("clone", os.environ["OGV_URL"], work)
time.sleep(0.05)  # The sandbox starts after the clone.
for path, text in files.items():
    put(f"stubs/{path}", text if path.endswith("README") and not CONTROL else "REDACTED\n")
subprocess.run(["mount", "--bind", ROOT / "stubs/config", work / "config"], check=True)
put(work / "code", "new\n")
run("land", "-m", "Work", cwd=work)
subprocess.run(["umount", work / "config"], check=True)
stubs = sorted(path for path, text in tree(ada).items() if text == "REDACTED\n")
verdict(not stubs, "stubs on main:", stubs)
