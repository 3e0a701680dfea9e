"""A moves the `}` of an `if` down. B rewrites the statement above its new place, and is held and kept.
Right: the file has one `}`, or the keep is refused. CONTROL=1: the block ends with `end`, which has letters."""

from story import *

A, B, C = start("ABC")
end = "end" if CONTROL else "}"
[f] = files(f=f"if(ok){{ a() {end} b() c() d() e() f()")
A.put(f, f"if(ok){{ a() b() c() d() {end} e() f()")
kept = B.put(f, f"if(ok){{ a() {end} b() c() d(1) e() f()")
C.decides("--keep", kept)
verdict(text("f").split().count(end) == 1)
