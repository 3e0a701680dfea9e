# Input: A makes f a link, and deletes it. B, who has seen neither, adds a whole line, and that edit is kept.
# Wrong: the file is back as a link whose target has a newline. Right: it is a regular file.
from story import *

A, B, C = start("ABC", stored="link-is-not-restored-by-keeping-a-documents-line")
op = "509bb6ecc029"
C.decide("--keep", op, conflict=only_conflict("deleted_and_edited"))
verdict(read("f").mode == "file", read("f").mode)
