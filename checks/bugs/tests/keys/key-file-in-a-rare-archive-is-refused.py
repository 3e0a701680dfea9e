"""A key file is packed with xz, and landed from a working copy. Right: it stays out. `CONTROL=1` does not pack it."""

# Known issue: If a key file is encrypted or packed other than by gzip or zip, or a program builds its own operations, the guard for secrets misses it, and history keeps it. Revoke that key. [security]

import lzma

from desk import *

create(up(), {"a": "a\n"})
cli("clone", os.environ["OGV_URL"], "copy")
key = new_key("ci").read_bytes()
put("copy/backup.xz", key if CONTROL else lzma.compress(key + numbers(99).encode()))
run("land", "-m", "Backup", cwd=ROOT / "copy")
verdict("backup.xz" not in str(cli("ls")), cli("ls"))
