"""Bob runs `undo --author bob --since 1h` while a program of his keeps landing. It exits with 75, and he runs it again.
Wrong: what was landed while the first try was being worked out stays. Right: all is taken back, on main and on a branch."""

from wires import *

confine()
bob = agent(up(), "bob")
bob.start_branch("work")
for repo, options in (bob, ()), (bob.on("work"), ("--branch", "work")):
    status, left = undo_twice_while_landing(repo, "--since", "1h", *options, who="bob")
    status == 0 and not left or verdict(False, options, f"status {status}, and these stay: {left}")
verdict(True)
