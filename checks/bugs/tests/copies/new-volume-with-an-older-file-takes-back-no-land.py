"""Bob lands a change. Then a volume is filled by `cp -r` from an older copy of that directory, and mounted over it.
Right: his next land leaves the change in the tree, even if he has edited the old file, until he names that. An edit on a volume that
has the change lands. `CONTROL=1` mounts nothing."""

# Needs root: it mounts.
from desk import *

ada = up()
edit = lambda src: put(src / "a", numbers(9) + "Bob's\n")
CHANGES = {
    "edit": edit,
    "edited-again": edit,
    "current": edit,
    "binary": lambda src: put(src / "a", b"\0"),
    "delete": lambda src: (src / "a").unlink(),
    "move": lambda src: (src / "a").rename(src / "moved"),
    "mode": lambda src: (src / "a").chmod(0o755),
}
for name, change in CHANGES.items():
    work, volume = ROOT / name, ROOT / f"{name}-volume"
    src, state = work / name, lambda: ada.latest() and [(it.path, it.data, it.mode) for it in ada.checkout(name)]
    create(ada, {f"{name}/{it}": it + numbers(9) * (it == "a") for it in "bcd"} | {f"{name}/a": numbers(9)})
    cli("clone", os.environ["OGV_URL"], work)
    shutil.copytree(src, older := ROOT / f"{name}-older")
    change(src), cli("land", "-m", "Change", cwd=work)
    landed = state()
    subprocess.run(["cp", "-r", src if name == "current" else older, volume], check=True)
    if name in ("edited-again", "current"):
        put(volume / "a", "first\n" + (volume / "a").read_text())
    if CONTROL:
        continue
    subprocess.run(["mount", "--bind", volume, src], check=True)
    atexit.register(subprocess.run, ["umount", "-l", src])
    said = [run("land", "-m", "More", cwd=work) for _ in range(2)]
    (state() == landed) == (name != "current") or verdict(False, name, said, state())
    if name != "current":
        said = run("land", "-m", "Meant", f"{name}/a", cwd=work)
        state() != landed or verdict(False, name, "it does not land when named", said)
verdict(True)
