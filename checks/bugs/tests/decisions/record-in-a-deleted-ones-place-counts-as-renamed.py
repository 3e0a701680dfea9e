"""Input: A deletes the record `alpha`, and adds `gamma` with the same settings in its place. B changes a setting of `alpha`.
Right: B's change is held. A merge by lines takes the new record for the old one renamed, and puts the change there.
"""

from story import *

A, B, C = start("ABC")
[f] = files(f="[alpha] size=1 [beta] size=1")
A.put(f, "[gamma] size=1 [beta] size=1")
B.put(f, "[alpha] size=2 [beta] size=1")
before = text("f"), len(admin().conflicts())
C.run("resolve", "f=lines", "--once")
verdict(before == ("[gamma] size=1 [beta] size=1", 1) and text("f") == "[gamma] size=2 [beta] size=1")
