"""Bob keeps landing while Ada runs `undo --author bob --since 1h`, which exits with 75. He stops, and she runs it again.
Wrong: it says `Landed`, and has taken back his oldest and his newest work. What he landed while her first try was being
worked out stays in the tree. Right: all of it is taken back. `CONTROL=1` leaves out `--since`."""

from wires import *

confine()
status, left = undo_twice_while_landing(agent(up(), "bob"), *(() if CONTROL else ("--since", "1h")))
verdict(status == 0 and not left, f"status {status}, and these stay: {left}")
