# Input: `ogv cluster upgrade DIR --old-clients false`, then a client of this release lands a binary file of 300 kB.
# Without the fix: it is refused for good: "this repository no longer takes operations of format 1; upgrade the client".
# Right: it lands. Only clients of 0.1 are refused.
import random

from clusterlab import *

c = Cluster(*ONE)
c.import_files({"a": "0\n"})
if not CONTROL:
    cli("cluster", "upgrade", c.dir, "--old-clients", "false")
copy = c.clone("ada")
put(f"{copy}/logo.png", b"\0" + random.Random(1).randbytes(300_000))
status, answer = run("land", "-m", "a picture", cwd=copy)
verdict(
    status == 0 and "logo.png" in [file["path"] for file in cli("ls", "--url", c.url())["files"]],
    f"land exits {status}: {answer}",
)
