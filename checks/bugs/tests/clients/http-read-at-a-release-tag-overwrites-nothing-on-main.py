"""Bob adds a line on main. A release line, which lacks it, gets the tag `v1.1`. A program reads the file with `at=v1.1`,
and replaces its first line, with that answer's token as `at`.
Wrong: that token reads main, so the splice replaces Bob's line, and is called applied.
Right: the draft is refused, as one with the tag's own token is, or it changes the line that was read. Bob's line stays.
CONTROL=1 reads at `v1`, which is a tag of main with the same text.
"""

from desk import *

ada, http = up(), Http()
bob = agent(ada, "bob")
create(ada, {"limits": "retries = 3\nwait = 1\nsize = 9\n", "version": "1\n"})
ada.tag("v1")
ada.start_branch("release", from_tag="v1")
bob.latest()
bob.land(bob.read("limits").splice(0, 0, "audit = true\n"), message="Audit")
release = ada.on("release")
release.land(release.read("version").write("1.1\n"), message="Release")
release.tag("v1.1")

read = http("file", path="limits", at="v1" if CONTROL else "v1.1")[1]
need(read["text"].startswith("retries = 3\n"), read)
splice = {"start": 0, "end": 1, "text": "retries = 5\n"}
_, status, answer = http.land(change=[{"path": "limits", "at": read["token"], "splices": [splice]}])
text = tree(ada)["limits"]
verdict("audit = true\n" in text, repr(text), status, answer)
