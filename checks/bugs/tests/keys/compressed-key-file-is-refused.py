"""A key file is compressed, and landed from a working copy. Right: it stays out. `CONTROL=1` does not compress it."""

# Known issue: If a key file is compressed or encrypted, or a program builds its own operations, the guard for secrets misses it, and history keeps it. Revoke that key. [security]

import gzip

from desk import *

ada = up()
create(ada, {"a": "a\n"})
cli("clone", os.environ["OGV_URL"], "copy")
key = new_key("ci").read_bytes()
put("copy/backup.gz", key if CONTROL else gzip.compress(key))
run("land", "-m", "Backup", cwd=ROOT / "copy")
verdict("backup.gz" not in str(cli("ls")), cli("ls"))
