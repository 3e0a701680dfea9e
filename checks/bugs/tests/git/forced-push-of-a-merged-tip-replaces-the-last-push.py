"""Bob's first commit is merged by way of `fix`. He pushes another there, regrets it, and pushes the first with `--force`.
Wrong: that succeeds, and the regretted one is merged. Right: it has left the branch. CONTROL=1 resets to `origin/main`."""

from pushing import *

ada = start({"README": "A shop\n"})
bob = Clone("bob")
first = bob.commit({"good": "x\n"})
bob.push("HEAD:fix"), cli("submit", "fix"), export()
bob("pull", "--no-rebase", "origin", "main"), bob.commit({"regretted": "y\n"}), bob.push("HEAD:fix")
bob("reset", "--hard", "origin/main" if CONTROL else first)
status, said = bob.run("push", "--force", "origin", "HEAD:fix")
run("submit", "fix")
files = sorted(tree(ada))
verdict(status != 0 or "regretted" not in files, f"status {status}:", said.splitlines()[-1], "| main has", files)
