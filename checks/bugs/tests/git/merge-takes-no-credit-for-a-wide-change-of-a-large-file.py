"""Ada writes a text of 5 MB. On a branch Bob changes one line, and on main Cy deletes 20,000. Mo's merge takes Bob's version.
Wrong: `blame` gives Mo the lines that come back. Right: they are Ada's. `CONTROL=1` deletes 2,000."""

from single import *

authors = authors_after_a_merge_restores(2000 if CONTROL else 20_000)
verdict(authors == {"Ada", "Bob"}, authors)
