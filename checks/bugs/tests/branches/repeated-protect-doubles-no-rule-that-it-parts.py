"""One rule has `a` and `b`. `ogv protect a --approvals 2` first saves a rule for `b` alone, loses that answer, and exits with 75.
Wrong: the repeat saves that rule again, so it is listed twice. Right: each path has one rule.
`CONTROL=1` loses no answer."""

from wires import *

confine()
repo = up()
cli("protect", "a", "b")
protect = "protect", "a", "--approvals", "2"
if not CONTROL:
    relay, before = Relay(), repo.latest()
    relay.before_answer = lambda _: repo.latest() != before and relay.answers.clear()
    status, answer = run(*protect, "--url", relay.url, "--timeout", "5")
    status == 75 or unset(answer)
rules = sorted((it["paths"], it["approvals"]) for it in cli(*protect)["rules"])
verdict(rules == [(["a"], 2), (["b"], 1)], rules)
