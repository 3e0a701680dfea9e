"""A file has `lock()` twice. A moves the first down, and B's edit beside it is held. C moves that line on, to the top. B is kept.
Wrong: the file has `lock()` three times, though nobody wrote one, and the result is silent.
Right: it has two, or the keep is refused. CONTROL=1: the file has it once."""

from story import *

A, B, C, D = start("ABCD")
end = "" if CONTROL else " lock()"
[f] = files(f="1 lock() 2 3 4 5" + end)
A.put(f, "1 2 lock() 3 4 5" + end)
b = B.put(f, "1 lock() b 2 3 4 5" + end)
C.put("f", "lock() 1 2 3 4 5" + end)
said = D.run("decide", only_conflict().id, "--keep", b, "--at", admin().latest())
verdict(text("f").count("lock()") == f.text.count("lock()"), said.get("left"))
