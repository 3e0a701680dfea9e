"""On a branch, Ada turns a check in `src/auth` off, and in a second land makes it strict. A key that may write only
`docs` posts a work, as docs/formats.md describes it: an edit of `docs/guide`, whose `settles` names Ada's second edit. Ada submits.
Wrong: that takes her edit of `src/auth` off the branch, with no conflict, and main gets the check turned off.
Right: the key's work is refused, or changes nothing in `src`, or blocks the merge.
With CONTROL=1 the edit settles nothing."""

# Known issue: A path-limited key can post hand-built branch work that silently removes someone else's edit outside its paths. [security]

from guards import *

c = Cluster()
scribe = c.key("scribe", "--agent", "--write", "docs")
ada = ogv.connect(c.url, key=new_key("ada"))
ada.land(ogv.create("src/auth", "check = on\n"), ogv.create("docs/guide", "guide\n"), message="Start")
ada.start_branch("fix")
work = ada.on("fix")
work.land(work.read("src/auth").write("check = off\n"), message="Debug")
second = work.land(work.read("src/auth").write("check = strict\n"), message="Fix")
guide = edit_id(scribe.get("list", path="docs", recursive="true")["items"][0]["file"])


def act(w):
    w.number(15), w.string("fix"), w.number(10), w.number(0), w.maybe(None, None)  # A work with no tag.
    w.number(1), content(guide, settles=[] if CONTROL else [(bytes.fromhex(second.op), 0)])(w)
    w.number(1), w.number(0), w.maybe(None, None), w.maybe(None, None), w.cut([])  # An empty anchor.


scribe.offer(act, format=3) or not CONTROL or unset(scribe.last)
status, said = run("submit", "fix", who="ada")[::2]
text = c.admin.tree()["src/auth"]
verdict(b"off" not in text, "the work got", scribe.last[0], "and submit", status, said, "src/auth is", text)
