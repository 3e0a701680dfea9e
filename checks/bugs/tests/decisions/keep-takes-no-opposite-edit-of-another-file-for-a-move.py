"""In one change, A turns `allow()` into `deny()` in one file, and `deny()` into `allow()` in another. Nothing has moved.
B's stale edit rewrites that line of the first file, or removes it, and is kept.
Wrong: A's `deny()` stays there too, as it "had only been moved there". Right: the file is as B wrote it, or the keep is refused.
"A line that was rewritten in its place has not moved" (conflicts.md). CONTROL=1: A writes `log()` in the other file."""

from story import *

A, B, C = start("ABC")
wrong = []
for case, kept in [("rewritten", "1 2 ask() 3"), ("removed", "1 2 3")]:
    p, q = files(**{f"{case}/p": "1 2 allow() 3", f"{case}/q": "4 5 deny() 6"})
    A.land(p.replace("allow()", "deny()"), q.replace("deny()", "log()" if CONTROL else "allow()"))
    b = B.put(p, kept)
    if "merged file" in C.run("decide", only_conflict().id, "--keep", b, "--at", admin().latest()).get("error", ""):
        C.merge(kept)
    wrong += [case] * (text(p.path) != kept)
verdict(not wrong, wrong)
