# With CONTROL=1, B rewrites the last line instead.
from story import *

A, B, C = start("ABC")
admin().land(ogv.create("f", "a\nb\nc\nd"), message="Start")
f = read("f")
A.land(f.write("a\nb\nA\nc\nd" if not CONTROL else "a\nb\nc\nA\nd"))
B.land(f.write("a\nb\nc" + "\nB" * CONTROL))
C.decide("--all")
verdict(not read("f").text.endswith("\n"), repr(read("f").text))
