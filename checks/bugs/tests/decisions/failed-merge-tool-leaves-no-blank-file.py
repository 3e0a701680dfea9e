"""Input: two edits of a file's only line. The rule's command fails inside `echo`, which writes just a newline.
Right: nothing is decided.
"""

from story import *

A, B = start("AB")
[f] = files(f="1.0")
A.put(f, "1.1"), B.put(f, "2.0")
done = execute("resolve", "--once", 'f=run:echo "$(false)" >"$MERGED"')
verdict(text("f") == "1.1" and held() == ["2.0"] and "lacks most" in done.stderr, done.stdout, done.stderr)
