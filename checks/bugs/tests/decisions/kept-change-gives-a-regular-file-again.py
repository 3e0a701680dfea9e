"""A turns `logo` and `version` into links. B's change gives both new content, and is held. C keeps B's change.
Wrong: both are still links, and B's bytes are their targets. One is a binary of 70 KB.
Right: conflicts.md: "its type goes with its lines. Keeping the other side gives a regular file again."
CONTROL=1: B lands each file by itself."""

from story import *

A, B, C, D, E = start()
old = files(logo=b"\0old", version=b"1.0")
A.land(*(edit for file in old for edit in (file.write("elsewhere"), file.chmod("symlink"))))
edits = [file.write(data) for file, data in zip(old, (b"\0new" * 17_500, b"2.0"))]
for change in [[edit] for edit in edits] if os.environ.get("CONTROL") else [edits]:
    B.land(*change)
    C.decide("--keep", "B")
modes = {it.path: it.mode for it in admin().ls()}
clone = cli("clone", os.environ["OGV_URL"], "copy")
print("right:" if set(modes.values()) == {"file"} else "FAULT:", modes, "clone:", str(clone)[:300])
sys.exit(set(modes.values()) != {"file"})
