"""Directories of a working copy are covered and uncovered: by a volume with a copy of the files, an empty volume, a tmpfs and stubs.
Right: what is deleted or edited on the volume that had it lands. What only a mount makes differ does not, unless it is named."""

# Needs root: it mounts.
from desk import *

ada, work = up(), ROOT / "work"
files = {f"{top}/{name}": f"{top} {name}\n" for top in ("copied", "stubs", "ro") for name in "abce"} | {"conf": "real\n", "ro/d": "d\n"}
create(ada, files)
cli("clone", os.environ["OGV_URL"], work)


@contextlib.contextmanager
def mounted(path, source=None):
    (work / path).exists() or (work / path).mkdir()
    subprocess.run(["mount", *(("--bind", ROOT / source) if source else ("-t", "tmpfs", "none")), work / path], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", work / path], check=True)


def lands(scene, changes, *named):
    said = cli("land", "-m", scene, *named, cwd=work)
    files.update(changes), ada.latest()
    if tree(ada) != {path: text for path, text in files.items() if text}:
        verdict(False, scene, tree(ada), said)


def arrives(path):
    """Whether a sync brings it."""
    files[path] = "Ada's\n"
    create(ada, {path: files[path]}), cli("sync", cwd=work)
    return (work / path).exists()


put("stubs/a", "stub\n"), put("stubs/new", "stub\n"), put("conf", "stub\n")
with mounted("stubs", "stubs"), mounted("conf", "conf"):
    lands("stubs", {})
    run("land", "-m", "The directory", "stubs", cwd=work)[0] or verdict(False, "a directory's name took what is hidden")
    shutil.move(work / "ro/d", work / "stubs/d")
    lands("a move into a mask", {})
    shutil.move(work / "stubs/d", work / "ro/d")
    lands("a named delete", {"stubs/b": None}, "stubs/b")
(work / "stubs/b").unlink()

with mounted("ro", "work/ro"):
    (work / "ro/a").unlink()
    lands("a directory that is mounted on itself", {"ro/a": None})

with mounted("made"):
    put(work / "made/file", "made\n")
    lands("a new file in a tmpfs", {"made/file": "made\n"})
lands("the tmpfs is gone", {})
cli("sync", "--discard", "made", cwd=work)
(work / "made/file").unlink()
lands("a delete once it is back", {"made/file": None})

with mounted("unborn"):
    arrives("unborn/file") and verdict(False, "a sync wrote into a tmpfs")
lands("the mask is gone", {})
cli("sync", cwd=work)

(ROOT / "empty").mkdir()
with mounted("data", "empty"):
    arrives("data/file") or verdict(False, "a sync left an empty volume")
lands("the volume is gone", {})

shutil.copytree(work / "copied", ROOT / "volume")
with mounted("copied", "volume"):
    arrives("copied/new") or verdict(False, "a sync left a volume that has the files")
    (work / "copied/a").unlink(), put(work / "copied/b", "edited\n")
    lands("work on a volume", {"copied/a": None, "copied/b": "edited\n"})
lands("the old files beneath it", {})
(work / "copied/a").unlink(), cli("sync", "--discard", "copied", cwd=work), put(work / "copied/b", "again\n")
lands("work beneath it", {"copied/b": "again\n"})
verdict(True)
