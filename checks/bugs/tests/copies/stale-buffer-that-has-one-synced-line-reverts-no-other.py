"""Eve's editor has a file open. Ada lands a fix, Eve syncs, the editor saves its buffer with an edit, and Eve lands. In one scene
Ada has also added an import, and Eve has typed the same. In the other, `.ogv/bases` has been deleted.
Right: the fix stays. `CONTROL=1` has Eve type another line, and keeps `bases`."""

from desk import *

ada, wrong, OLD = up(), [], numbers(80)
create(ada, {name: OLD for name in ("import", "bases")})
new_key("eve"), cli("clone", os.environ["OGV_URL"], "copy", who="eve")
here = {"cwd": ROOT / "copy"}


def arrives(path, old, new):
    ada.latest(), ada.land(ada.read(path).replace(old, new), message="Ada's"), cli("sync", **here)


def saves(path, buffer):
    put(f"copy/{path}", buffer)
    done = execute("land", "-m", "Eve's work", **here)
    if "the fix" not in tree(ada)[path]:
        wrong.append((path, done.returncode, done.stdout + done.stderr))
    cli("sync", "--discard", path, **here)


ada.land(ada.read("import").write("import os\n" + OLD.replace("<9>\n", "<9>\nthe fix\n")), message="Fix"), cli("sync", **here)
saves("import", ("import sys\n" if CONTROL else "import os\n") + OLD + "Eve's line\n")

arrives("bases", "<9>\n", "<9>\nthe fix\n")
CONTROL or shutil.rmtree(ROOT / "copy/.ogv/bases")
saves("bases", OLD + "Eve's line\n")
verdict(not wrong, "the fix is gone:" if wrong else "", *wrong)
