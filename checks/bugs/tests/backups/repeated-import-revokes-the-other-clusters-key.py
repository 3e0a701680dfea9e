"""An import that is run again revokes the node key that its first run has brought.

A copy is restored from a backup that is older than the grant of the original's nodes, and the admin protects `src` there. The import
of a later backup brings that grant, and stops at `src`. As its hint says, it is run again with `--override-rules`, and succeeds.

Wrong: `ogv key list` has two node keys in force. The manual says that the import revokes the other cluster's.
Right: it has one.
CONTROL=1 gives `--override-rules` at once.
"""

from rescue import *

serve("ada", "bob")
who("ada").land(ogv.create("f", "old\n"), message="start")
cli("bundle", "export", "1.bundle")
cli("cluster", "upgrade", server.dir)
who("ada").land(ogv.create("src/g", "new\n"), message="more")
cli("bundle", "export", "2.bundle")
use_restored("1.bundle")
cli("protect", "src")
CONTROL or run("bundle", "import", "2.bundle")[0] or unset("it did not stop")
cli("bundle", "import", "2.bundle", "--override-rules")
listed = execute("key", "list").stdout.splitlines()
in_force = [line for line in listed if " node" in line and "revoked" not in line]
in_force or unset("no node key is listed")
verdict(len(in_force) == 1, in_force)
