"""A tool deletes a file, and writes it again only after a land of another file has ended. That is landed too.
Wrong: the first land deletes the file for everyone, and its lines then have a new author. Right: they keep theirs.
`CONTROL=1` ends the save before the first land."""

from single import *

serve()
fill({"plan.md": numbers(30), "count": "0\n"})
w = clone("w", "--key", key("ada"))
put(w / "count", "1\n"), (w / "plan.md").unlink()
CONTROL and put(w / "plan.md", numbers(30))
cli("land", "-m", "Count", cwd=w)
put(w / "plan.md", numbers(31))
cli("land", "-m", "Step", cwd=w)
kept = sum(line["author"] == "admin" for line in cli("blame", "plan.md")["lines"])
verdict(kept == 30, f"{kept} of 30 lines kept their author")
