"""A file's ACL lets one more user read it, and its group nothing. A sync changes the file.
Wrong: the ACL is gone, so that user cannot read it, and the group can. Right: it is kept. `CONTROL=1` changes another file."""

# Known issue: A sync that changes a file removes its ACL, which can lock out permitted users and let its group read it. [security]

import struct

from office import *

ACCESS, NOBODY = "system.posix_acl_access", 2**32 - 1
entries = [(1, 6, NOBODY), (2, 4, 4321), (4, 0, NOBODY), (16, 4, NOBODY), (32, 0, NOBODY)]
acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
start({"rates.csv": "grade,rate\n", "other": "\n"}, "ada", "bob")
file = ROOT / "bob/rates.csv"
os.setxattr(file, ACCESS, acl)
put("ada/other" if CONTROL else "ada/rates.csv", "grade,rate\nA,9\n")
at("ada", "land", "-m", "A row")
at("bob", "sync")
verdict(ACCESS in os.listxattr(file) and os.getxattr(file, ACCESS) == acl, f"mode {file.stat().st_mode:o}")
