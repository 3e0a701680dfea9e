"""A key that is limited to `docs` and to branches posts a review of no state of Ada's branch, as docs/formats.md describes it, with
the number 2^64 - 1. Ada, who is alone on her branch, then rewrites one line of `src/a` twelve times, each after reading it.
Wrong: all her works get that number, and so are laid by id. They are held in conflicts that have no rival.
Right: the review is refused, or her edits land in order.
With CONTROL=1 its number is 1."""

from guards import *

c = Cluster()
scribe = c.key("scribe", "--agent", "--write", "docs", "--branches-only")
ada = ogv.connect(c.url, key=new_key("ada"))
ada.land(ogv.create("src/a", "0\n"), message="Start")
ada.start_branch("fix")


def review(w):
    w.number(15), w.string("fix"), w.number(1 if CONTROL else 2**64 - 1)
    w.number(2), w.string(bytes(32)), w.number(1)


scribe.offer(review, format=3) or not CONTROL or unset(scribe.last)
ada.latest()
work = ada.on("fix")
held = [n for n in range(1, 13) if work.land(work.read("src/a").write(f"{n}\n"), message="Count").held]
text = work.read("src/a").text
verdict(not held and text == "12\n", "the review got", scribe.last[0], "held:", held, "the file is", repr(text))
