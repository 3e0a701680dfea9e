"""A sandbox hides `app`, but binds the real `app/src` back. Bob edits there, adds a file, syncs, and leaves the sandbox. He also runs
`status` while a volume with a copy of `conf` is mounted, and edits there after it has gone.
Right: his next land takes all of it. `CONTROL=1` mounts nothing."""

# Needs root: it mounts.
from desk import *

ada, work = up(), ROOT / "work"
create(ada, {path: f"{path}\n" for path in ("README", "app/private", "app/src/a", "app/src/b", "conf/only")})
cli("clone", os.environ["OGV_URL"], work)


@contextlib.contextmanager
def mounted(path, *source):
    path.mkdir(exist_ok=True)
    CONTROL or subprocess.run(["mount", *source, path], check=True)
    yield
    CONTROL or subprocess.run(["umount", path], check=True)


real = ROOT / "real"
with mounted(real, "--bind", work / "app/src"), mounted(work / "app", "-t", "tmpfs", "none"), mounted(work / "app/src", "--bind", real):
    cli("status", cwd=work)
    put(work / "app/src/a", "Bob's\n"), put(work / "app/src/new", "Bob's\n")
    time.sleep(0.05)  # The sync is later than the edits.
    ada.land(ada.read("README").append("more\n"), message="Edit"), cli("sync", cwd=work)

shutil.copytree(work / "conf", ROOT / "volume")
with mounted(work / "conf", "--bind", ROOT / "volume"):
    cli("status", cwd=work)
put(work / "conf/only", "Bob's\n")

said = cli("land", "-m", "Work", cwd=work)
his = sorted(path for path, text in tree(ada).items() if text == "Bob's\n")
verdict(his == ["app/src/a", "app/src/new", "conf/only"], "landed:", his, said)
