"""A moves a line down. B's stale edit deletes it, and is kept. The lines have only Cyrillic letters.
Wrong: the line stays, and the result names nothing. Right: it goes, as it does in Latin letters, or the keep is refused.
CONTROL=1: Latin letters."""

from story import *


def words(letters):
    return " ".join(4 * (each if CONTROL else "абвгдежз"["abcdefgh".index(each)]) for each in letters)


A, B, C = start("ABC")
[f] = files(f=words("abcdefgh"))
A.put(f, words("acdefgbh"))
b = B.put(f, words("acdefgh"))
said = C.run("decide", only_conflict().id, "--keep", b, "--at", admin().latest())
verdict("error" in said or text("f").split() == words("acdefgh").split(), text("f"))
