# Known issue: A new record that takes a deleted one's place, with the same lines under another name, is taken for a rename, so a concurrent edit of the old record goes into it. Land the delete and the new record apart. [wrong answer]
"""Input: A deletes the record `alpha`, and adds `gamma` with the same settings in its place. B changes a setting of `alpha`.
Any conflict is merged by lines.
Right: `gamma` does not get B's change.
"""

from story import *

A, B, C = start("ABC")
[f] = files(f="[alpha] size=1 [beta] size=1")
A.put(f, "[gamma] size=1 [beta] size=1")
B.put(f, "[alpha] size=2 [beta] size=1")
C.run("resolve", "f=lines", "--once")
verdict("[gamma] size=2" not in text("f"))
