"""Ada tags the tree, lands an edit, and runs `ogv diff --from v1 --to now`.
Wrong: it fails, with '"now" is neither a whole token nor a tag, an operation or a time', though `log --to`, `bisect --bad` and `--at` take that word.
Right: it shows the edit. `CONTROL=1` leaves `--to now` out."""

# Known issue: `ogv diff --to now` fails, though `log --to`, `bisect --bad` and `--at` accept `now`. [broken promise]

from desk import *

ada = up()
create(ada, {"limits": "retries = 3\n"}), cli("tag", "v1")
ada.land(ada.read("limits").replace("3", "5"), message="Retry more")
status, answer = run("diff", "--from", "v1", *([] if CONTROL else ["--to", "now"]))
verdict(status == 0 and [it["path"] for it in answer["files"]] == ["limits"], answer)
