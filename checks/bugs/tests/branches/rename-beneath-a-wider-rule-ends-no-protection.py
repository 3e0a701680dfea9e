"""`src` needs any one approval, and `src/pay` needs Sam's. A branch renames `src/pay` to `src/payments`, and Sam approves.
A second branch changes the fee there, and only Ada approves that.
Wrong: both are merged. No command says that the rename takes the files from under Sam's rule.
Right: "A branch that renames a protected path ... waits" (branches.md), or some step says that the rule no longer has its files.
With CONTROL=1 there is no rule for `src`."""

import re

from desk import *

ada = up()
create(ada, {"src/pay/card": "FEE = 1\n", "src/app": "app\n"})
bob, _ = ogv.connect(key=new_key("bob")), new_key("sam")
CONTROL or cli("protect", "src")
rules = execute("protect", "src/pay", "--reviewer", "sam")
bob.start_branch("rename")
bob.on("rename").land(ogv.move_directory("src/pay", "src/payments"), message="Rename")
steps = [execute(command, "rename", who="sam") for command in ("branch", "approve", "submit")]
steps[-1].returncode and verdict(True, "refused:", steps[-1].stderr)
said, listed = "".join(it.stdout + it.stderr for it in steps), execute("protect")
is_told = re.search("protect|rule", said) or (listed.stdout, listed.stderr) != (rules.stdout, rules.stderr)

bob.start_branch("fee")
bob.on("fee").land(bob.on("fee").read("src/payments/card").write("FEE = 0\n"), message="Change the fee")
ada.approve("fee")
run("submit", "fee", who="bob")
verdict(is_told or tree(ada)["src/payments/card"] == "FEE = 1\n", tree(ada), listed.stdout)
