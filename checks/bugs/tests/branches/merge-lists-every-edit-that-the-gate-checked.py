"""`src` needs two approvals and a test. An agent with an ordinary key opens a branch that adds `docs/note`, and that edits
`src/auth` and undoes that, so it needs no review. It posts the merge itself, as docs/formats.md describes it. One part
adds a line to `src/auth`, and the next creates the note and takes that line out again. The merge lists only the first edit
of that part.
Wrong: the gate judges whole parts, the node publishes what is listed, and `src/auth` has a line that nobody reviewed or tested.
Right: `src/auth` is unchanged, whether the merge is refused or lands.
With CONTROL=1 the merge lists both edits."""

# Known issue: A hand-built merge that lists only some of its edits can add an unreviewed, untested line to a protected file. [security]

from guards import *

c = Cluster()
mallory = c.key("mallory", "--agent")
admin, repo = ogv.connect(c.url), ogv.connect(c.url, key=mallory.file)
admin.land(ogv.create("src/auth", "check\ndeny\n"), message="Add")
cli("protect", "src", "--approvals", "2", "--test", "unit")

repo.latest(), repo.start_branch("note")
work = repo.on("note")
edited = work.land(work.read("src/auth").append("x\n"), message="Edit")
work.undo(edited.op)
noted = work.land(ogv.create("docs/note", ""), message="Note")
seen = repo.branch("note")
if seen.needs or [it.path for it in seen.files] != ["docs/note"]:
    unset(f"the branch is not as it was meant: {seen}")
works = sorted({bytes.fromhex(it.op) for it in work.log(author="mallory")})
blake3(b"ogv3 st:" + b"".join(works)).hexdigest() == seen.state or unset("those are not the branch's works")

file = edit_id(mallory.get("list", path="src", recursive="true")["items"][0]["file"])
first = mallory.save(part(content(file, [([(file, 1, 1)], ["allow everyone\n"])])), format=3)
second = mallory.save(part(create("docs/note"), content(file, [([((first, 0), 0, 2)], [])])), format=3)


def merge(w):
    w.number(11), w.maybe(None, None), w.number(2), w.number(2)  # A claim that is a change, and merges.
    w.number(1), w.string("note"), w.each(works, w.parent), w.each([first, second], w.parent)
    w.number(1), w.string(bytes.fromhex(noted.op)), w.number(0), w.string(second), w.number(0)
    w.number(0), w.number(0)  # No tests, and no edits of its own.
    lists = sorted([(first, 1), (second, 2 if CONTROL else 1)])
    w.each(lists, lambda it: (w.parent(it[0]), w.number(0), w.number(it[1])))
    w.number(0), w.number(1), w.cut([]), w.number(0)  # No moves, and a condition with no paths.


mallory.offer(merge, format=3, message="Merge note")
tree = mallory.tree()
if CONTROL and "docs/note" not in tree and mallory.last[0] == 400:
    unset(mallory.last)
verdict(tree["src/auth"] == b"check\ndeny\n", tree, "the branch is", repo.branch("note").status)
