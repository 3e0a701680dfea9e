"""Eve lands an edit on her branch, and her editor keeps the file open. Ada changes the same line on main, and fixes another far
from it. Eve runs `ogv sync --merge`, which brings the fix. The editor saves its buffer, Eve lands, and the branch is submitted.
Right: main keeps the fix. `CONTROL=1` has Eve on main."""

from desk import *

OLD = numbers(20)
ada, here = up(), {"cwd": ROOT / "copy"}
create(ada, {"a": OLD})
new_key("eve"), cli("clone", os.environ["OGV_URL"], "copy", who="eve")
CONTROL or cli("switch", "--new", "fix", **here)
ada.land(ada.read("a").write(OLD.replace("<3>", "Ada").replace("<15>", "the fix")), message="Fix")
buffer = OLD.replace("<3>", "Eve")
put("copy/a", buffer), cli("land", "-m", "Eve's", **here), execute("sync", "--merge", **here)
merged = (ROOT / "copy/a").read_text()
need("the fix" in merged.partition(">>>>>>>")[2], f"the fix did not come below the markers: {merged}")

put("copy/a", buffer)
done = execute("land", "-m", "Eve's, again", **here)
CONTROL or run("submit", "fix")
verdict("the fix" in tree(ada)["a"], "the land said:", done.stdout + done.stderr, "| main has", tree(ada)["a"].split()[13:18])
