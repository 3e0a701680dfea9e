"""A moves an `unlock()` into a stretch that B changes too, and writes a new line beside it. The file has another `unlock()`.
B's side is kept. The line comes from the same file, and then from another.
Wrong: the moved line is at neither place. Right: it is at one."""

from story import *

A, B, C = start("ABC")
f, p, q = files(f="a old b c d unlock() e f unlock()", p="a old b c unlock()", q="1 unlock() 2")
A.put(f, "a log() unlock() b c d e f unlock()")
C.decide("--keep", B.put(f, "a new b c d unlock() e f unlock()"))
A.land(p.write(lines("a log() unlock() b c unlock()")), q.write(lines("1 2")))
C.decide("--keep", B.put(p, "a new b c unlock()"))
verdict(
    text("f") == "a new b c d unlock() e f unlock()"
    and text("p").count("unlock()") == 2
    and "log()" not in text("p")
)
