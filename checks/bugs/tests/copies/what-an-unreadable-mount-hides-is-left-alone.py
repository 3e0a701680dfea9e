"""A sandbox hides tracked and untracked files and directories under mounts that the agent may not read, and one file under
/dev/null. Ada changes them. The agent syncs, edits another file and lands, and syncs again outside the sandbox.
Wrong: a command fails, or says that the agent has deleted a file. Right: the edit lands, and the last sync brings the rest."""

# Needs root: it mounts.
from desk import *

ada, work = up(), ROOT / "work"
hidden = ["deploy/more/hosts", "settings", "null"]
create(ada, dict.fromkeys([*hidden, "deploy/old", "app.py"], "a\n"))
cli("clone", os.environ["OGV_URL"], work)
put("shut", "hidden\n"), put(work / "loose", "b\n"), put(work / "cache/c", "c\n")
(ROOT / "shut").chmod(0)
directory, file = ("-t", "tmpfs", "-o", "mode=0", "none"), ("--bind", ROOT / "shut")
masks = {"deploy": directory, "cache": directory, "settings": file, "loose": file, "null": ("--bind", os.devnull)}
for path, mask in masks.items():
    subprocess.run(["mount", *mask, work / path], check=True)
inside = {"cwd": work, "prefix": ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]}
try:
    for path in hidden:
        ada.land(ada.read(path).append("b\n"), message="Add")
    ada.land(ada.read("deploy/old").delete(), message="Remove")
    create(ada, {"deploy/new": "new\n"})
    put(work / "app.py", "serve()\n")
    status, synced, landed = (run(*it, **inside) for it in (["status"], ["sync"], ["land", "-m", "Serve"]))
finally:
    subprocess.run(["umount", *(work / path for path in masks)], check=True)
cli("sync", cwd=work)
wanted = dict.fromkeys(hidden, "a\nb\n") | {"app.py": "serve()\n", "deploy/new": "new\n"}
is_told = "a mount hides it" in str(synced) and "you deleted" not in str(synced)
is_whole = tree(ada) == wanted and all((work / path).read_text() == text for path, text in wanted.items())
verdict(status[0] == landed[0] == 0 and is_told and is_whole, tree(ada), status, synced, landed)
