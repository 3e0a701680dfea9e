"""A resource file in UTF-16 has the word that is searched for.
Wrong: `grep` gives no match, no warning and nothing under `skipped`. Right: it finds the line, or names the file.
`CONTROL=1` writes the file in UTF-8."""

# Known issue: `grep` misses matches in UTF-16 files and does not list those files as skipped. [wrong answer]

from single import *

serve()
fill({"app.rc": "CAPTION OldName\r\n".encode("utf-8" if CONTROL else "utf-16"), "app.c": "OldName();\n"})
done = run("--json", "grep", "OldName")
verdict("app.rc" in done.stdout + done.stderr, done.stdout, done.stderr)
