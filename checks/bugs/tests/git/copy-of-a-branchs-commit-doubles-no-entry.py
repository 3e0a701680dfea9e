"""A reviewer fetches a branch from the mirror, cherry-picks its commit, and pushes that to main.
Wrong: main has the branch's entry twice, once that is merged. Right: the push is refused while the branch is open, and
after its merge, but not once it is closed."""

from pushing import *

ada = start({"NEWS": "top\n", ".ogvrules": "NEWS=all\n"})
bob, eve = Clone("bob"), Clone("eve")
for name, ending in (("one", "submit"), ("two", "close")):
    export(), bob.start_over(), eve.start_over()
    bob.commit({"NEWS": (bob.dir / "NEWS").read_text() + f"{name}\n"}), bob.push(f"HEAD:{name}")
    export("--open-branches")
    eve("fetch", "origin", f"branches/{name}"), eve("cherry-pick", "FETCH_HEAD")
    eve.is_refused("HEAD:main", f"is open on the branch {name}")
    cli(ending, name)
    eve.is_refused("HEAD:main", "already") if ending == "submit" else eve.push("HEAD:main")
verdict(tree(ada)["NEWS"] == "top\none\ntwo\n", tree(ada))
