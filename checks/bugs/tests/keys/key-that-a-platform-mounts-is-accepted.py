"""A container platform mounts an agent's key as root's, with mode 0440 and the agent's group. Nobody can `chmod` it.
Wrong: it is refused as open to others. Right: it works, while a file that anyone can read, or a user's with 0440, does not."""

# Needs root: it gives files away.
from single import *

serve()
fill({"a": "a\n"})
file, said = key("bot", "--agent"), []
for owner, mode in [(0, 0o440), (0, 0o640), (0, 0o444), (0, 0o460), (1, 0o440)]:
    os.chown(file, owner, 1), os.chmod(file, mode)
    said.append(run("--key", file, "cat", "a"))
verdict([it.returncode == 0 for it in said] == [True, True, False, False, False], said)
