"""Imported work on a branch can be kept and picked, also if it was stuck from the start.

Bob reads two files on his branch. Ada changes his line twice on main, and other lines too. Then he lands, and a backup is imported into a copy.

Wrong: his side cannot be kept, or the keep takes back Ada's other lines.
Right: the copy gives what the original does. CONTROL=1 restores the second backup instead.
"""

from rescue import *

serve("ada", "bob")
ada, bob = who("ada"), who("bob")
ada.land(*(ogv.create(path, numbers(9)) for path in "fg"), message="start")
cli("tag", "v1"), cli("bundle", "export", "1.bundle")
bob.start_branch("work", message="work")
edits = [bob.on("work").read(path).replace("<2>", "bob") for path in "fg"]
for path, old, new in [("f", "<2>", "ada"), ("g", "<5>", "five"), ("f", "ada", "again"), ("f", "<7>", "seven")]:
    ada.land(ada.read(path).replace(old, new), message="hers").held and unset("it was held")
edit = bob.on("work").land(*edits, message="his").op
cli("bundle", "export", "2.bundle")
use_restored("2.bundle" if CONTROL else "1.bundle")
CONTROL or cli("bundle", "import", "2.bundle")

(conflict,) = cli("conflicts", "--branch", "work")["conflicts"] or unset("no conflict")
kept = run("decide", conflict["id"], "--keep", edit, "--branch", "work", who="bob")
cli("branch", "rel", "--from", "v1")
picked = run("pick", edit, "--branch", "rel")
texts = [cli("cat", path, "--branch", name)["text"] for name in ("work", "rel") for path in "fg"]
his = numbers(9).replace("<2>", "bob")
verdict(texts == [his.replace("<7>", "seven"), his.replace("<5>", "five"), his, his], kept, picked, texts)
