"""A release line starts from the tag `v1`. An agent that works on it pins its reads to that tag, and lands a backport:
in Python through `repo.on("release/1").at("v1")`, and over HTTP by a draft with `?branch=release/1&at=v1`.
A third, which is on main, reads the line's tag through `repo.at("v1.1")`, and lands a new file through that client.

Wrong: a tag replaces the client's branch for writes too. Both backports land on main, and the line has neither. The new file
lands on the release line, and main lacks it. All three answers say that the change has landed.
Right: a change goes to the branch that its client or its request names, or is refused.
CONTROL=1: `at` gets each tag's token in place of its name.
"""

# Known issue: In Python and HTTP, reading at a tag also redirects writes, so release-line changes can land on main, or the reverse. [wrong answer]

from desk import *

repo = up()
web = Http()
create(repo, {"py": "old\n", "http": "old\n"})
v1 = repo.tag("v1")
repo.start_branch("release/1", from_tag="v1")
line = repo.on("release/1")
v11 = line.tag("v1.1")

with contextlib.suppress(ogv.Error):
    pinned = line.at(v1 if CONTROL else "v1")
    pinned.land(pinned.read("py").write("backport\n"), message="Only for the release line")

wish = {"message": "Only for the release line", "change": [{"path": "http", "at": v1, "text": "backport\n"}]}
status, draft = web("drafts", wish, branch="release/1", at=v1 if CONTROL else "v1")
if status == 200:
    web("operations", {"operations": web.sign(draft), "outcome": True})

with contextlib.suppress(ogv.Error):
    repo.at(v11 if CONTROL else "v1.1").land(ogv.create("NEWS", "1.1 is out\n"), message="Only for main")

main, released = tree(repo), tree(line)
verdict("backport\n" not in main.values() and "NEWS" not in released, "main:", main, "release/1:", released)
