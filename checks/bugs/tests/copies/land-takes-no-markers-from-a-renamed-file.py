# Input: `sync --merge` writes markers into `f`. Bob renames it with a plain `mv`, which is not seen as a move. Ada edits `f` again, and a second `sync --merge` brings it back.
# Wrong: `land` puts the markers in the tree, in `h`. Right: refused, as it is without that second sync (CONTROL=1).
from single import *

serve()
key("bob")
text = lambda words: "".join(f"<{w}>\n" for w in words.split())
fill({"f": text("b0 b1 b2 b3 b4 b5")})
w = clone("w", "--key", ROOT / "bob.key")
repo = ogv.connect()
repo.land(repo.read("f").write(text("b1 b2 b3 b4 b5")), message="One")
put(w / "f", text("b0 bob b1 b2 b3 b4 b5"))
cli("sync", "--merge", cwd=w)
(w / "f").rename(w / "h")
repo.land(repo.read("f").write(text("ada1 ada2 b3 b4 b5")), message="Two")
CONTROL or cli("sync", "--merge", cwd=w)
done = run("land", "-m", "Mine", cwd=w)
repo.latest()
verdict(not any("<<<<<<<" in f.text for f in repo.checkout()), done.stdout + done.stderr)
