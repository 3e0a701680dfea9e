"""Bob pushes an entry to a branch. Eve runs `git cherry-pick -x` on his commit, and pushes that to main. His branch is submitted.
Wrong: main has the entry twice. Right: once. CONTROL=1 has Bob's key make the pick."""

from pushing import *

ada = start({"NEWS": "top\n", ".ogvrules": "NEWS=all\n"})
bob, eve = Clone("bob"), Clone("eve", who="bob" if CONTROL else "eve")
commit = bob.commit({"NEWS": "top\nBob's fix\n"})
bob.push("HEAD:fix")
eve("fetch", "-q", bob.dir), eve("cherry-pick", "-x", commit)
said = [eve.run("push", "origin", "HEAD:main")[0], run("submit", "fix")[0]]
news = tree(ada)["NEWS"]
verdict(news.count("Bob's fix") == 1, repr(news), "exit statuses:", said)
