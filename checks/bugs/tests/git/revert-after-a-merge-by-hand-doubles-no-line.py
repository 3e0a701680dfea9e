# Input: people replace c. Git removes c, and then replaces b; both are held. They are merged by hand, and b stays. Git puts b back, and all is kept.
# Wrong: b is there twice. CONTROL=1: they are dropped, not merged.
from onefile import *

commit("a b c d e f g")
repo.land(repo.read("f").write(text("a b H d e f g")), message="Here")
commit("a b d e f g")
commit("a G d e f g")
decide(drop=True) if CONTROL else decide(content=text("a b H d e f g merged"))
commit("a b d e f g")
decide(keep_all=True)
got = repo.read("f").text.split()
verdict(got.count("b") == 1, got)
