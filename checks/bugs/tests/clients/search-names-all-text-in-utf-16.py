"""Two files in UTF-16 have the word that is searched for. One has over 64 KiB, and the other no byte-order mark.
Wrong: `grep` says nothing of them. Right: it finds the lines, or names the files. `CONTROL=1` makes both small, with a mark."""

# Known issue: A search passes over a file in UTF-16 without naming it as skipped, if it has over 64 KiB or no byte-order mark. [wrong answer]

from single import *

serve()
line = "CAPTION OldName\r\n"
files = {"large.rc": (line * 3000).encode("utf-16"), "bare.rc": line.encode("utf-16-le")}
fill(dict.fromkeys(files, line.encode("utf-16")) if CONTROL else files)
done = run("--json", "grep", "OldName")
missed = [path for path in files if path not in done.stdout + done.stderr]
verdict(not missed, "not named:", missed, done.stdout, done.stderr)
