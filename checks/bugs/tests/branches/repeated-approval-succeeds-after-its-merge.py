"""Bob's `ogv approve` is saved, but exits with 75. The branch is merged on that approval, and he runs the command again.
Wrong: it exits with 1 and `not_found`, as if he had not approved. Right: the repeat of what was saved succeeds.
`CONTROL=1` repeats it before the merge."""

from wires import *

confine()
repo = up()
new_key("bob"), cli("protect", "f")
repo.start_branch("b"), repo.on("b").land(ogv.create("f", "f\n"), message="Add")
relay, before = Relay(), repo.latest()
relay.before_answer = lambda _: repo.latest() != before and relay.answers.clear()
approve = "approve", "b", "--state", repo.branch("b").state
status, answer = run(*approve, "--url", relay.url, "--timeout", "5", who="bob")
status == 75 or unset(answer)
CONTROL or cli("submit", "b")
status, answer = run(*approve, who="bob")
verdict(status == 0, status, answer)
