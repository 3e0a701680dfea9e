"""In one change, A moves `listen(8080)` to another file in place of a stub, and writes `listen(9090)` where it was. B rewrites the stub,
and is held and kept. Right: one file has the line, or the keep is refused. CONTROL=1: A writes `serve(admin)` where it was."""

from story import *

A, B, C = start("ABC")
f, g = files(f="1 stub() 2", g="3 listen(8080) 4")
new = "serve(admin)" if CONTROL else "listen(9090)"
A.land(f.write(lines("1 listen(8080) 2")), g.write(lines(f"3 {new} 4")))
kept = B.put(f, "1 stub(b) 2")
C.decides("--keep", kept)
verdict(f"{text('f')} {text('g')}".count("listen(8080)") == 1)
