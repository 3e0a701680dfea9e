"""Bob pushes a bad line to main, reverts it, and pulls with a merge, which drops the revert.
Wrong: his push succeeds, and main keeps the line. Right: the revert lands, or the push is refused. CONTROL=1 pulls with
`--rebase`."""

from pushing import *

GOOD = numbers(5) + "verify_tls = true\n"
ada = start({"settings": GOOD})
bob = Clone("bob")
bob.commit({"settings": GOOD.replace("true", "false")}, message="Turn the check off"), bob.push("HEAD:main"), export()
bob("revert", "--no-edit", "HEAD")
status, said = bob.run("push", "origin", "HEAD:main")
if status:
    bob("pull", "--rebase" if CONTROL else "--no-rebase", "origin", "main")
    status, said = bob.run("push", "origin", "HEAD:main")
now = tree(ada)["settings"]
verdict(status != 0 or now == GOOD, f"status {status}:", said.splitlines()[0], "| main has", now.splitlines()[-1])
