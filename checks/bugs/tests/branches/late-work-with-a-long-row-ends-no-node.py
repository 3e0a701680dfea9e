"""A node may use 2 GiB. A key that is limited to `docs` and to branches posts a work that was signed five seconds ago, as
docs/formats.md describes it. Its one row removes 16,000,000 lines of a file that has two.
Wrong: to see whether it displaces newer work, the node lists each of those lines, runs out of memory and ends.
Right: the work is refused or held, and the node lives.
With CONTROL=1 the row removes one line."""

from guards import *

Cluster.CAP = "prlimit", f"--data={2 << 30}", "--core=0"
c = Cluster()
scribe = c.key("scribe", "--agent", "--write", "docs", "--branches-only")
ada = ogv.connect(c.url, key=new_key("ada"))
ada.land(ogv.create("docs/guide", "1\n"), message="Start")
ada.start_branch("fix")
ada.on("fix").land(ogv.create("other", "x"), message="So that her edit is laid after his")
ada.on("fix").land(ada.on("fix").read("docs/guide").append("2\n"), message="More")
guide = edit_id(scribe.get("list", path="docs", recursive="true")["items"][0]["file"])


def work(w):
    w.number(15), w.string("fix"), w.number(1), w.number(0), w.maybe(None, None)  # A work with no tag.
    w.number(1), content(guide, [([], ["x\n"])])(w)
    w.number(1), w.number(1), w.maybe(None, None)  # One anchor, with one row at the top.
    w.number(1), w.string(guide[0]), w.number(guide[1]), w.number(0), w.number(1 if CONTROL else 16_000_000)
    w.bytes(bytes(4))


scribe.offer(work, format=3, stamp=time.time_ns() // 10**6 - 5000, labels=[("ogv.nonce", "1/late")])
verdict(c.living() == 1, "the work got", scribe.last[0], c.last_words())
