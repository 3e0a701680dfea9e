#!/bin/bash
# Input: a program keeps a tracked file mapped, as numpy.memmap or LMDB does. It writes, the file is landed, and it writes again, flushes and ends.
# Without the fix: `status` says "No changes" and `land` says "Nothing to land", for good, although the file differs from the tree's.
# Right: "A file is rewritten with the same size and time: it is seen" (working-copies.md).
. "$(dirname "$0")/../helpers/team.sh"

up; mkdir base; echo count=0 > base/data; need ogv import base; people ada; cd ada
need python3 - "$OGV" "$CONTROL" <<'P'
import mmap, os, subprocess, sys
with open("data", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
    mapped[6:7] = b"1"
    while os.stat("../tick").st_ctime_ns <= os.stat("data").st_ctime_ns if os.path.exists("../tick") else True:
        open("../tick", "w").close()  # until the disk's clock has moved on
    if not sys.argv[2]:
        subprocess.run([sys.argv[1], "land", "-m", "One"], check=True)
    mapped[6:7] = b"2"
    mapped.flush()
P
show ogv status; show ogv land -m Two
expect "$(tree data)" "$(cat data)"
