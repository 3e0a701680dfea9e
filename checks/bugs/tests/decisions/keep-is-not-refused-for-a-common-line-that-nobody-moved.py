"""A file has `Ok(())` three times. A deletes two lines, one of which is such, and C adds a function that ends in one. B rewrites the other
deleted line, and is held and kept. Right: B's side is in the file. CONTROL=1: C's function has no `Ok(())`."""

from story import *

A, B, C = start("ABC")
end = "Ok(4)" if CONTROL else "Ok(())"
[f] = files(f="one() Ok(()) 1 2 3 two() flush() Ok(()) 4 5 6 three() Ok(()) 7 8 9")
A.put(f, "one() Ok(()) 1 2 3 two() 4 5 6 three() Ok(()) 7 8 9")
C.put("f", f"one() Ok(()) 1 2 3 two() 4 5 6 three() Ok(()) 7 8 9 four() {end}")
kept = B.put(f, "one() Ok(()) 1 2 3 two() flush(all) Ok(()) 4 5 6 three() Ok(()) 7 8 9")
result = C.run("decide", only_conflict().id, "--keep", kept, "--at", admin().latest())
verdict("two() flush(all) Ok(()) 4" in text("f"), result.get("error"))
