"""Eve fetches a commit from Bob's clone and cherry-picks it. Both push, in either order, and the first to main or to a branch.
Wrong: main gets the commit's entry twice. Right: the second push is refused. Equal entries that each has written both land."""

from pushing import *

ada = start({"NEWS": "top\n", ".ogvrules": "NEWS=all\n"})
bob, eve = Clone("bob"), Clone("eve")


def add(clone, entry):
    export(), bob.start_over(), eve.start_over()
    clone.commit({"NEWS": (clone.dir / "NEWS").read_text() + f"{entry}\n"})


for entry, first, second, place in (
    ("one", bob, eve, "main"),
    ("two", eve, bob, "main"),
    ("three", bob, eve, "three"),
    ("four", eve, bob, "four"),
):
    add(bob, entry)
    eve("fetch", bob.dir, "HEAD"), eve("cherry-pick", "FETCH_HEAD")
    first.push(f"HEAD:{place}")
    second.is_refused("HEAD:main", "add it again" if place == "main" else f"is open on the branch {place}")
    place == "main" or cli("submit", place)
add(bob, "same")
eve.commit({"NEWS": (eve.dir / "NEWS").read_text() + "same\n"})
bob.push("HEAD:main"), eve.push("HEAD:main")
verdict(tree(ada)["NEWS"] == "top\none\ntwo\nthree\nfour\nsame\nsame\n", tree(ada))
