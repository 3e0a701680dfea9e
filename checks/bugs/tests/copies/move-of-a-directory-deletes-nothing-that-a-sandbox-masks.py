"""A sandbox hides `app/settings` under /dev/null, and `app/deploy` under a tmpfs. The agent runs `ogv mv app shop`, and lands.
It does the same with a plain `mv`. Right: the tree still has the hidden files, at either path. `CONTROL=1` masks nothing."""

# Needs root: it mounts.
from desk import *

ada, work, wrong = up(), ROOT / "work", []
NAMES = ("main.py", "util.py", "settings", "deploy/hosts")
create(ada, {f"{top}/{name}": f"{top} {name}\n" for top in ("app", "lib") for name in NAMES})
new_key("agent"), cli("clone", os.environ["OGV_URL"], work, who="agent")
masks = {} if CONTROL else {"settings": ("--bind", os.devnull), "deploy": ("-t", "tmpfs", "none")}
for old, new, mover in (("app", "shop", [OGV, "mv"]), ("lib", "core", ["mv"])):
    for path, mask in masks.items():
        subprocess.run(["mount", *mask, work / old / path], check=True)
    try:
        subprocess.run([*mover, old, new], cwd=work)
        said = execute("land", "-m", "Rename", cwd=work)
    finally:
        for path in masks:
            subprocess.run(["umount", work / (new if (work / new).exists() else old) / path], check=True)
    texts = tree(ada).values()
    if gone := [name for name in NAMES if f"{old} {name}\n" not in texts]:
        wrong.append(f"main lacks {gone} of {old}: {said.stdout}{said.stderr}")
    execute("land", "-m", "The rest", cwd=work)
verdict(not wrong, *wrong)
