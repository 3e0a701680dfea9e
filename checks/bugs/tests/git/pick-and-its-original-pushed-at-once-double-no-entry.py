"""Eve cherry-picks Bob's commit, which adds an entry to a list. Both push to main at the same moment.
Wrong: main gets the entry twice. Right: one push is refused."""

from concurrent.futures import ThreadPoolExecutor

from pushing import *

ada = start({"NEWS": "top\n", ".ogvrules": "NEWS=all\n"})
bob, eve = Clone("bob"), Clone("eve")
for entry in ("one", "two", "three"):
    export(), bob.start_over(), eve.start_over()
    bob.commit({"NEWS": (bob.dir / "NEWS").read_text() + f"{entry}\n"})
    eve("fetch", bob.dir, "HEAD"), eve("cherry-pick", "FETCH_HEAD")
    with ThreadPoolExecutor() as pool:
        said = list(pool.map(lambda clone: clone.run("push", "origin", "HEAD:main"), (bob, eve)))
    tree(ada)["NEWS"].split().count(entry) <= 1 or verdict(False, tree(ada), said)
verdict(True)
