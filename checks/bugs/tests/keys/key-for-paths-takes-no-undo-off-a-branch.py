"""On her branch, Ada turns a check in `src/auth` off, undoes that, and adds a file. A key that may write only `docs` posts a merge of
a branch of its own, as docs/formats.md describes it. That also names Ada's branch, with just her undo and no parts. Ada submits.
Wrong: the undo counts as merged, so her undone edit is back with no conflict, and main gets the check turned off.
Right: the key's merge is refused, or changes nothing in `src` on the branch.
With CONTROL=1 the merge names only the key's own branch."""

from guards import *

c = Cluster()
scribe = c.key("scribe", "--agent", "--write", "docs")
ada = ogv.connect(c.url, key=new_key("ada"))
ada.land(ogv.create("src/auth", "check = on\n"), message="Start")
ada.start_branch("fix")
work = ada.on("fix")
undo = work.undo(work.land(work.read("src/auth").write("check = off\n"), message="Debug").op)
work.land(ogv.create("src/new", "new\n"), message="Fix")

own = ogv.connect(c.url, key=scribe.file)
own.start_branch("own")
added = bytes.fromhex(own.on("own").land(ogv.create("docs/empty", ""), message="Add").op)
creating = scribe.save(part(create("docs/empty")), format=3)


def merge(w):
    w.number(11), w.maybe(None, None), w.number(2), w.number(2)  # A claim that is a change, and merges.
    w.number(1 if CONTROL else 2)
    w.string("own"), w.each(sorted(bytes.fromhex(it.op) for it in works), w.parent), w.each([creating], w.parent)
    w.number(1), w.string(added), w.number(0), w.string(creating), w.number(0)
    if not CONTROL:
        w.string("fix"), w.each([bytes.fromhex(undo.op)], w.parent), w.number(0), w.number(0)
    w.number(0), w.number(0)  # No tests, and no edits of its own.
    w.each([creating], lambda it: (w.parent(it), w.number(0), w.number(1)))
    w.number(0), w.number(1), w.cut([]), w.number(0)  # An empty condition.


works = [it for it in own.on("own").log(author="scribe") if it.op != creating.hex()]
scribe.offer(merge, format=3) or not CONTROL or unset(scribe.last)
status = run("submit", "fix", who="ada")[0]
text = c.admin.tree()["src/auth"]
verdict(b"off" not in text, "the merge got", scribe.last[0], "and submit", status, "src/auth is", text)
