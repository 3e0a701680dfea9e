"""Bob pushes several commits at once. Eve has fetched some of the earlier ones from him, and pushes those, or her own on top.
Wrong: the list gets their entries twice. Right: she is refused while his push is open or her base lacks it, and then goes on.
Two branches that share only landed work and a merge are both taken."""

from pushing import *

ada = start({"NEWS": "old\n", "LOG": "old\n", ".ogvrules": "NEWS=all\nLOG=all\n"})
bob, eve = Clone("bob"), Clone("eve")
first, middle = bob.commit({"NEWS": "old\nfirst\n"}), bob.commit({"NEWS": "old\nfirst\nmiddle\n"})
bob("switch", "-qc", "side", "origin/main")
side = bob.commit({"LOG": "old\nside\n"})
bob("switch", "-q", "main"), bob("merge", "-q", "side"), bob.commit({"last": "last\n"})
eve("fetch", "-q", bob.dir, "main"), eve("reset", "-q", "--hard", middle)
own = eve.commit({"eve": "eve\n"})

bob.push("HEAD:work")
for commit in first, middle, side, own:
    eve.is_refused(f"{commit}:main", "is open on the branch work")
cli("submit", "work")
for commit in first, middle, side, own:
    eve.is_refused(f"{commit}:refs/heads/other", "main has", "already")
export()
eve("fetch", "-q"), eve("merge", "-q", "origin/main"), eve.push("HEAD:main")

export()
bob("pull", "-q", "--no-rebase")
for name in "xy":
    bob("switch", "-qc", name, "main"), bob.commit({name: "1\n"}), bob.commit({name: "2\n"})
    bob.push(name)
bob.is_refused("main:push/mine", "are for pushes to main")
files = tree(ada)
verdict([files.get(it) for it in ("NEWS", "LOG", "eve")] == ["old\nfirst\nmiddle\n", "old\nside\n", "eve\n"], files)
