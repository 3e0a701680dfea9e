"""`bundle export` is given the name of a file that is no bundle, such as a key.

Wrong: the file is replaced.
Right: it is refused until `--force` is given. An empty file, as `mktemp` makes, is replaced.
"""

from rescue import *

serve("ada")
put(notes := ROOT / "notes", "the only copy\n"), put(ROOT / "empty", "")
status, answer = run("bundle", "export", notes)
is_kept = notes.read_bytes() == b"the only copy\n"
cli("bundle", "export", ROOT / "empty"), cli("bundle", "export", notes, "--force"), cli("replay", notes)
verdict(status and is_kept, answer)
