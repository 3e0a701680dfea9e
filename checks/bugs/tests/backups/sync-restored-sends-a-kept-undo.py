"""A kept undo is not forgotten when its working copy follows a restore.

A cluster dies while Ada runs `ogv undo` in her working copy. She is told that the operation "is kept", and that the next `land` or
`sync` sends it again. A backup is restored, and she runs `sync --restored URL`, and `sync`.

Wrong: both succeed, and neither sends or mentions the undo. A kept land is sent.
Right: the undo applies, or a command names it.
CONTROL=1 starts the same cluster again instead.
"""

import re

from clusterlab import *

c = Cluster()
c.import_files({"f": "old\n"})
ada = c.clone("ada")
put(f"{ada}/f", "old\nbad\n")
bad = cli("land", "-m", "a mistake", cwd=ada)["op"]
cli("bundle", "export", "1.bundle", "--url", c.url())
c.kill("west-1", "north-1")
status, answer = run("undo", bad, "--timeout", "15", cwd=ada)
print(status, answer)
kept = re.search(r"operation (\w+) is kept", str(answer)) or unset("the undo is not kept")
if CONTROL:
    c.up()
    said = str(cli("sync", *PATIENT, cwd=ada))
else:
    c.admin("down")
    c = Cluster(*ONE, "--restore", ROOT / "1.bundle", name="copy")
    cli("cluster", "upgrade", c.dir)
    said = str([execute("sync", *options, cwd=ada) for options in (["--restored", c.url()], [])])
verdict(c.cat("f") == "old\n" or kept[1] in said, repr(c.cat("f")), said)
