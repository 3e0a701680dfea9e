# Input: Ada moves a line down. Bob, who has not seen that, (1) moves it up, or (2) deletes it. His land is held, and he follows its hint: `ogv sync --merge`, and land.
# Without the fix: no markers. (1) The line is in the tree twice. (2) His delete is gone, and the line stays.
# Right: markers, as a Git import holds these two. CONTROL=1: Bob rewrites the line.
from single import *

serve()
key("bob")
repo = ogv.connect()
got = {}
text = lambda s: "".join({"x": "charge(card)\n", "y": "charge(other)\n"}.get(c, f"step {c}\n") for c in s)
for name, bobs in (
    {"rewrite": "123y456"}.items() if CONTROL else {"move": "x123456", "delete": "123456"}.items()
):
    repo.land(ogv.create(name, text("123x456")), message="Start")
    w = clone(name, "--key", ROOT / "bob.key")
    repo.land(repo.read(name).write(text("123456x")), message="Charge last")
    put(w / name, text(bobs))
    cli("land", "-m", "Bob's", cwd=w)["held"] or unset("not held")
    synced = cli("sync", "--merge", cwd=w)
    marked = "<<<<<<< yours" in (w / name).read_text()
    run("land", "-m", "Bob's", cwd=w)
    repo.latest()
    n = repo.read(name).text.count("charge(card)")
    print(
        name,
        "to merge:",
        synced["merge"],
        "merged:",
        synced["merged"],
        "times in the tree:",
        n,
        "conflicts:",
        len(repo.conflicts(name)),
    )
    got[name] = not (synced["merge"] and marked and n == 1)
verdict(not any(got.values()), "wrong with no markers:", got)
