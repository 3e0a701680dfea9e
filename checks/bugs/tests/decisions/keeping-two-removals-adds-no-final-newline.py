# In a file with no final newline, A removes the last line but one, and B the last. With CONTROL=1, B rewrites it instead.
from story import *

A, B, C = start("ABC")
admin().land(ogv.create("f", "a\nb\nc\nd\ne"), message="Start")
f = read("f")
A.land(f.write("a\nb\nc\ne"))
B.land(f.write("a\nb\nc\nd\nB" if CONTROL else "a\nb\nc\nd"))
C.decide("--all")
scene(text("f") == ("a b c B" if CONTROL else "a b c"))
verdict(not read("f").text.endswith("\n"), repr(read("f").text))
