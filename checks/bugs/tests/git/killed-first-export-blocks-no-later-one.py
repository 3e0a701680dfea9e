"""The first export or mirror to a new path is killed while it makes the bare repository there.
Wrong: every later export fails with "is not a Git repository", until someone removes the folder. Right: the next one goes on.
`CONTROL=1` does not kill it."""

from lab import *

os.environ["OGV_URL"] = cluster_up("c", *ONE)[0]["url"]
ogv.connect().land(ogv.create("a", "a\n"), message="Add")
wrong = []
for nth in range(1, 9):  # At each directory that it makes, wherever that is.
    export = "git", "export", ROOT / f"{nth}.git"
    killer = "strace", "-f", "-o", os.devnull, "-e", f"inject=mkdir,mkdirat:signal=KILL:when={nth}"
    first = execute(*export, prefix=() if CONTROL else killer)
    first.returncode in (0, -9, 137) or unset(first)
    status, answer = run(*export)
    if status or git(f"{nth}.git", "show", "ogv:a") != "a":
        wrong.append((nth, status, answer))
verdict(not wrong, len(wrong), wrong[:1])
