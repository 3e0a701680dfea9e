"""Bob keeps landing while Ada runs `undo --author bob --since 1h`, which exits with 75. He stops, and she runs it again.
Wrong: it says `Landed`, and has taken back his oldest and his newest work. What he landed while her first try was being
worked out stays in the tree. Right: all of it is taken back. `CONTROL=1` leaves out `--since`."""

import itertools

from wires import *

confine()
repo = up()
bob, relay, count = agent(repo, "bob"), Relay(), itertools.count()
add = lambda: bob.land(ogv.create(f"bad{next(count)}", "bad\n"), message="Run away")
paths = lambda: repo.latest() and [file.path for file in repo.checkout()]
add()


def go_on(_):
    if relay.answers.is_set():
        "bad0" in paths() or relay.answers.clear()
        add()


relay.before_answer = go_on
undo = "undo", "--author", "bob", *(() if CONTROL else ("--since", "1h"))
status, answer = run(*undo, "--url", relay.url, "--timeout", "5")
status == 75 and "bad0" not in paths() or unset(answer)
status, answer = run(*undo)
verdict(status == 0 and not paths(), f"status {status}, and of {next(count)} files these stay: {paths()}")
