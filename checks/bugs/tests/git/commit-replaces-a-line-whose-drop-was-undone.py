# Input: a commit from Git is held and dropped, and the drop is undone. Git then replaces that line of its own, and all is kept.
# Wrong: the file has the new line and the one that it replaced. CONTROL=1: no drop and no undo.
from onefile import *

commit("a b c d e f g")
repo.land(repo.read("f").write(text("a b H d e f g")), message="Here")
commit("a b first d e f g")
CONTROL or repo.undo(*decide(drop=True))
commit("a b second d e f g")
decide(keep_all=True)
got = repo.read("f").text.split()
verdict("second" in got and "first" not in got, got)
