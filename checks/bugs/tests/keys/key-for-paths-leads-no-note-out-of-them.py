"""A key that may write only `docs` posts a work on a release line, as docs/formats.md describes it. It creates `docs/new/run.py`,
and a note that `docs/new` has moved to `src`. The admin tags the line.
Wrong: the work is taken, and the release has the key's file at `src/run.py`. Right: it has nothing of that key outside `docs`.
With CONTROL=1 the note leads to `docs/other`."""

# Known issue: A path-limited key can put a file outside its paths on a release line by posting a hand-built directory move note. [security]

from guards import *

NOTE = 3
c = Cluster()
scribe, admin = c.key("scribe", "--agent", "--write", "docs"), ogv.connect(c.url)
admin.land(ogv.create("src/app", "app\n"), message="Start")
admin.tag("v1.0"), admin.start_branch("release/1.0", from_tag="v1.0")
start = next(bytes.fromhex(it["op"]) for it in cli("tag")["tags"])


def work(number, edit):
    def write(w):
        w.number(15), w.string("release/1.0"), w.number(number), w.number(0), w.maybe(start, w.parent)
        w.number(1), edit(w)
        w.number(1), w.number(0), w.maybe(None, None), w.maybe(None, None), w.cut([])  # An empty anchor.

    return write


now = time.time_ns() // 10**6
scribe.save(work(5, create("docs/new/run.py", "scribe()\n")), format=3, stamp=now - 1)
scribe.offer(work(6, create("docs/new", "docs/other" if CONTROL else "src", NOTE)), format=3, stamp=now)
is_refused = run("tag", "v1.0.1", "--branch", "release/1.0")[0]
paths = [] if is_refused else [it["path"] for it in cli("ls", "--at", "v1.0.1")["files"]]
verdict("src/run.py" not in paths, "the note got", scribe.last[0], "and v1.0.1 has", paths)
