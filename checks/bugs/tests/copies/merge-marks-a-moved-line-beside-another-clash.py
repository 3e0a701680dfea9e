# Input: Ada and Bob each move the line `pay` to another place. Ada also edits the line that was beside it. Bob runs `sync --merge`.
# Without the fix: the markers cover only the old place, and both new places are outside them, so either side has `pay` twice. CONTROL=1: Ada does not edit that line.
import re

from single import *

serve()
key("bob")
text = lambda words: "".join(w + "\n" for w in words.split())
fill({"f": text("a pay b c d e f g h")})
w = clone("w", "--key", ROOT / "bob.key")
repo = ogv.connect()
repo.land(repo.read("f").write(text(f"a {'b' if CONTROL else 'B'} c d e pay f g h")), message="Move")
put(w / "f", text("a b c d e f g pay h"))
cli("sync", "--merge", cwd=w)
got = (w / "f").read_text()
sides = [
    re.sub(r"(?s)<{7} yours\n(.*?)\|{7} base\n.*?={7}\n(.*?)>{7} theirs\n", lambda m: m[n], got)
    for n in (1, 2)
]
verdict(all(it.count("pay") == 1 for it in sides), got.split("\n"))
