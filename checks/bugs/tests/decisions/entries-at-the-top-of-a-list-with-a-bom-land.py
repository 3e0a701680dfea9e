"""A list starts with a byte-order mark. A and B each add a line at its top, and the mark stays first, as editors keep it.
Wrong: B's is held, in a conflict. Right: both land, as an edit that only adds lines to a list "conflicts with nothing".
CONTROL=1: there is no mark."""

# Known issue: If two authors add lines at the top of an `=all` file that starts with a byte-order mark, they get a conflict. Decide it with `--all`, and remove the mark. [broken promise]

from story import *

A, B = start("AB")
admin().land(ogv.create(".ogvrules", "L=all\n"), message="A list")
mark = "" if CONTROL else "\ufeff"
[f] = files(L=f"{mark}1 2")
A.put(f, f"{mark}a 1 2"), B.put(f, f"{mark}b 1 2")
verdict(text("L") == f"{mark}a b 1 2" and not conflicts())
