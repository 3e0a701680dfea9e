"""Bob's plain `ogv approve b` is saved, but exits with 75. The branch is merged on that approval, and he runs it again.
Wrong: it exits with 1 and `not_found`. Right: "If its first try was saved after all, the second succeeds" (commands.md).
With `CONTROL=1` he has run `ogv diff --branch` first."""

from wires import *

confine()
repo = up()
new_key("bob"), cli("protect", "f")
repo.start_branch("b"), repo.on("b").land(ogv.create("f", "f\n"), message="Add")
CONTROL and cli("diff", "--branch", "b", who="bob")
relay = Relay()
relay.before_answer = lambda _: repo.latest() and repo.branch("b").needs or relay.answers.clear()
status, answer = run("approve", "b", "--url", relay.url, "--timeout", "5", who="bob")
status == 75 or unset(answer)
cli("submit", "b")
status, answer = run("approve", "b", who="bob")
verdict(status == 0, status, answer)
