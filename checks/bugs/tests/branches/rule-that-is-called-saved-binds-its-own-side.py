"""One rule has `src` and `deploy`. A region is down. The admin asks for two approvals in `deploy`.
Wrong: the command says "the rule is saved", but has only saved a copy of the old rule for `src`, as does each repeat. A branch with
one approval is then merged into `deploy` on the admin's own node. `protect deploy --off` is stuck likewise. 0.4.0 did both.
Right: "it exits with 75, and the rule binds only your side" (branches.md). `CONTROL=1` starts with a rule for each path."""

from clusterlab import *

c = Cluster("--placement", "regional").as_default()
c.fill({"src/a": "a\n", "deploy/b": "b\n"})
ada, bob = c.client("ada"), c.client("bob")
for paths in [["src"], ["deploy"]] if CONTROL else [["src", "deploy"]]:
    cli("protect", *paths, *PATIENT)
ada.start_branch("fix")
ada.on("fix").land(ogv.create("deploy/c", "c\n"), message="Fix")
bob.approve("fix")
c.kill("north-1")

status, said = run("protect", "deploy", "--approvals", "2", "--timeout", "15")
status == 0 or "saved" in str(said) or unset(said)
rules = [(it["paths"], it["approvals"]) for it in cli("protect")["rules"]]
verdict(cli("branch", "fix")["needs"], said, rules)
