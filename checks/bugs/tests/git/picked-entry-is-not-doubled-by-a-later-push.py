"""Ada picks Bob's pushed entry onto a branch of her own. He pushes one more commit, and both branches are submitted.
Wrong: main has the entry twice. Right: once. CONTROL=1 leaves out the second push."""

from pushing import *

ada = start({"NEWS": "top\n", ".ogvrules": "NEWS=all\n"})
bob = Clone("bob")
bob.commit({"NEWS": "top\nBob's fix\n"}), bob.push("HEAD:fix")
ada.latest()
work = ada.on("fix").log(limit=1)[0].op
cli("branch", "urgent"), cli("pick", work, "--branch", "urgent")
said = []
if not CONTROL:
    bob.commit({"test": "A test\n"})
    said.append(bob.run("push", "origin", "HEAD:fix")[0])
said += [run("submit", name)[0] for name in ("urgent", "fix")]
news = tree(ada)["NEWS"]
verdict(news.count("Bob's fix") == 1, repr(news), "exit statuses:", said)
