"""A swaps `lock()` and `unlock()`, in a file that has each twice. B's stale edit rewrites that `lock()`, and is kept.
Wrong: the file has one `unlock()` fewer, though neither side removed one. Right: it has both, or the keep is refused.
CONTROL=1: the file has each once."""

from story import *

A, B, C = start("ABC")
shape = "top {} 1 2 3 {} 4" + ("" if CONTROL else " lock() 5 unlock()")
[f] = files(f=shape.format("lock()", "unlock()"))
A.put(f, shape.format("unlock()", "lock()"))
b = B.put(f, shape.format("try_lock()", "unlock()"))
C.run("decide", only_conflict().id, "--keep", b, "--at", admin().latest())
verdict(text("f").count("unlock()") == f.text.count("unlock()"))
