"""A working copy can go from one branch to another.

Main moves `d` to `e`. On a branch, Ada then lands the new file `d/again`. With no local changes, she switches to a second branch.

Wrong: the switch fails each time with "a read with conflicts or fates is only for main". She must go by way of main.
Right: she is on the second branch, without that file.
CONTROL=1 puts the file in another new directory.
"""

from rescue import *

serve("ada")
who("ada").land(*(ogv.create(path, "old\n") for path in ("d/x", "d/y")), message="start")
cli("clone", server.url, copy := ROOT / "copy", who="ada")
cli("mv", "d", "e", cwd=copy), cli("land", "-m", "move", cwd=copy)
cli("switch", "first", "--new", cwd=copy)
put(new := copy / ("other" if CONTROL else "d") / "again", "new\n")
cli("land", "-m", "add", cwd=copy)
status, answer = run("switch", "second", "--new", cwd=copy)
verdict(not status and not new.exists(), answer)
