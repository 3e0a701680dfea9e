"""Ada writes a text of 5 MB. On a branch Bob adds a line, and on main Cy deletes 4.8 MB. Mo's merge takes Bob's version.
Wrong: `blame` gives Mo the lines that come back. Right: they are Ada's. `CONTROL=1` deletes 0.2 MB."""

from single import *

authors = authors_after_a_merge_restores(2000 if CONTROL else 48_000)
verdict(authors == {"Ada", "Bob"}, authors)
