"""A file in UTF-16 has over 64 KiB, and the word that is searched for.
Wrong: `grep` says nothing of it. Right: it finds the lines, or names the file. `CONTROL=1` makes it small."""

# Known issue: A search passes over a file in UTF-16 without naming it as skipped, if it has over 64 KiB. [wrong answer]

from single import *

serve()
fill({"large.rc": ("CAPTION OldName\r\n" * (1 if CONTROL else 3000)).encode("utf-16")})
done = run("--json", "grep", "OldName")
verdict("large.rc" in done.stdout + done.stderr, done.stdout, done.stderr)
