"""A working copy's top directory passes on an access list that lets another user write. Its owner takes that list off the
directory `d`, as `setfacl -Rb d` does. A sync then adds a file there.

Wrong: the other user may write the new file. It was made under `.ogv`, and keeps the list that it inherited there.
Right: it "inherits the group and access list that its directory passes on", which is none.
CONTROL=1: the top directory has no list.
"""

# Known issue: A file added by `sync` inherits the top directory's access list even if its own directory has none, which can give others write access. [security]

import struct

from single import *

serve()
fill({"d/old": "a\n"})
(ROOT / "w").mkdir()
ANY = 2**32 - 1
rows = (1, 7, ANY), (2, 7, 12345), (4, 5, ANY), (16, 7, ANY), (32, 5, ANY)
rights = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *row) for row in rows)
CONTROL or os.setxattr(ROOT / "w", "system.posix_acl_default", rights)
w = clone("w")
lists = lambda path: [name for name in os.listxattr(path) if "posix_acl" in name]
for path in w / "d", w / "d/old":
    [os.removexattr(path, name) for name in lists(path)]

ogv.connect(key=key("ada")).land(ogv.create("d/new", "b\n"), message="Add")
cli("sync", cwd=w)
put(w / "d/own", "c\n")
new, own = ((lists(it), f"{it.stat().st_mode:o}") for it in (w / "d/new", w / "d/own"))
verdict(new == own, f"the synced file has {new}, and one that is made there has {own}")
