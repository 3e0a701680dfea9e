# Input: Bob's change to f and g is held. He runs `sync --merge`, and `sync --discard f`. Ada keeps the held change with `--all`.
#   Bob edits another line of f, far away, runs `sync`, and lands.
# Without the fix: the sync says "Merged" but does not bring the line that Ada kept, and the land removes it from the tree. Right: it stays. CONTROL=1 discards g too.
from single import *

serve()
key("bob")
base = numbers(12)
fill({"f": base, "g": base})
w, repo = clone("w", "--key", ROOT / "bob.key"), ogv.connect()
repo.land(repo.read("f").replace("<9>", "ada"), message="First")
write(w, dict.fromkeys("fg", base.replace("<9>", "bob")))
id = cli("land", "-m", "Second", cwd=w)["conflicts"][0]
cli("sync", "--merge", cwd=w)
cli("sync", "--discard", *"fg"[: 1 + CONTROL], cwd=w)
repo.latest()
repo.decide(repo.conflict(id), keep_all=True)
"bob" in repo.read("f").text or unset("not kept")
put(w / "f", (w / "f").read_text().replace("<1>", "later"))
synced = cli("sync", cwd=w)
landed = run("land", "-m", "Another line", cwd=w)
repo.latest()
got = repo.read("f").text.split()
verdict("bob" in got, got, "merged:", synced["merged"], "left:", synced["left"], landed.stdout.strip())
