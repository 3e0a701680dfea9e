"""A Git tag is imported, moved to a newer commit in Git, and imported again.
Without the fix: status 0 and no word of it, and the name still reads the old tree. Right: a tag that lacks Git's tree is listed under `not_tagged`."""

from office import *

up()
put("g/f", "1\n")
git("g", "init")
git("g", "add", ".")
git("g", "commit", "-m", "one")
git("g", "tag", "nightly")
cli("git", "import", f"{ROOT}/g", "--tags")
put("g/f", "1\n2\n")
git("g", "commit", "-am", "two")
git("g", "tag", "-f", "nightly")
result = cli("git", "import", f"{ROOT}/g", "--tags")
verdict(
    "nightly" in json.dumps(result["not_tagged"]),
    {"not_tagged": result["not_tagged"], "f at nightly": cli("cat", "f", "--at", "nightly")["text"]},
)
