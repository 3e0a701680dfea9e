"""The link to the node fails just after it has acknowledged a `close` or a `protect --off`. The command exits with 75.
Wrong: run again, it exits with 1. Right: the first succeeds, or its repeat does.
`CONTROL=1` loses the acknowledgement itself."""

from wires import *

confine()
repo = up()
repo.start_branch("b"), cli("protect", "src")
got = {}
for command in ("close b", "protect src --off"):
    relay, before, was_kept = Relay(), repo.latest(), []

    def after_the_answer(_):
        if any(it.is_file() for it in (ROOT / "home/repeatable").rglob("*")):
            was_kept.append(True)
        elif was_kept:
            relay.requests.clear()

    if CONTROL:
        relay.before_answer = lambda _: repo.latest() != before and relay.answers.clear()
    else:
        relay.before_request = after_the_answer
    status, answer = run(*command.split(), "--url", relay.url, "--timeout", "5")
    got[command] = run(*command.split()) if status == 75 else (status, answer)
verdict(all(status == 0 for status, _ in got.values()), got)
