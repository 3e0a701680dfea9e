# Needs version 0.1.
# Input: A makes f a link, and deletes it. B, who has seen neither, adds a whole line, and that edit is kept. CONTROL=1: B only changes the target.
# Wrong: the file is back as a link whose target has a newline. Right: it is a regular file.
from story import *

A, B, C = start("ABC", level_0=True)
[f] = files(f=b"target")
A.land(f.chmod("symlink"))
link = read("f")
op = B.land(link.write("other") if CONTROL else f.splice(0, 0, "b\n"))
A.land(link.delete())
C.decide("--keep", op, conflict=only_conflict("deleted_and_edited"))
verdict(read("f").mode == ("symlink" if CONTROL else "file"), read("f").mode)
