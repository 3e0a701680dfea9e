"""In a container, `src` is a writable mount inside the working copy. Ada's change edits, adds, moves and deletes files there, and
edits one outside. The agent has an edit of its own, in a private file.
Right: one sync brings it all, keeps the edit and the file's rights, and leaves nothing else in the mount."""

# Needs root: it mounts.
from desk import *

ada, work = up(), ROOT / "work"
create(ada, {"src/app": numbers(9), "src/a/moved": "moved\n", "src/gone": "gone\n", "README": "old\n"})
cli("clone", os.environ["OGV_URL"], work)
subprocess.run(["mount", "--bind", work / "src", work / "src"], check=True)
atexit.register(subprocess.run, ["umount", "-l", work / "src"])
put(work / "src/app", "mine\n" + numbers(9)), (work / "src/app").chmod(0o600)
edits = ada.read("src/app").append("ada\n"), ada.read("README").write("new\n"), ada.read("src/gone").delete()
ada.land(*edits, ada.read("src/a/moved").move("src/b/moved"), ogv.create("src/c/new", "new\n"), message="All")
synced = cli("sync", cwd=work)
cli("land", "-m", "Mine", cwd=work)
names = sorted(str(it.relative_to(work / "src")) for it in (work / "src").rglob("*"))
verdict(
    names == ["app", "b", "b/moved", "c", "c/new"]
    and all((work / path).read_text() == text for path, text in tree(ada).items())
    and tree(ada)["src/app"] == f"mine\n{numbers(9)}ada\n"
    and (work / "src/app").stat().st_mode & 0o777 == 0o600,
    names,
    synced,
)
