"""`decide --tool` runs a merger in a pipeline, which loses its exit status.
Wrong: conflict markers land in everyone's tree, though `land` refuses them. Right: they do not. `CONTROL=1` has no pipeline."""

# Known issue: UNWRITTEN merge-tool-puts-no-markers-in-the-tree [wrong answer]

from office import *

start({"app.toml": "name = 'x'\nport = 80\n"}, "ada", "bob")
for name, port in (("ada", "81"), ("bob", "82")):
    change(name, "app.toml", "80", port)
    at(name, "land", "-m", "A port")
tool = 'git merge-file -p "$OURS" "$BASE" "$THEIRS"' + ("" if CONTROL else " | cat") + ' >"$MERGED"'
said = run("decide", conflicts()[0]["id"], "--tool", tool)
verdict("<<<<<<<" not in tree()["app.toml"], said[0], tree())
