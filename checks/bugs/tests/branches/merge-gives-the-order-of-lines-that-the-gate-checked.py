"""`src` needs two approvals and a test. An agent with an ordinary key opens a branch that edits `src/rules` and undoes that,
so it needs no review. It posts the merge itself, as docs/formats.md describes it, and lists all its edits. One part removes
the file's two lines, and two more put them back as entries at one gap, with true credits. The first has the later stamp.
Wrong: the gate takes entries in the order of the parts and finds no change, reduction goes by their stamps, and the lines of the
protected file have changed places. Right: `src/rules` is unchanged, whether the merge is refused or lands.
With CONTROL=1 the stamps are in the order of the parts."""

# Known issue: A hand-built merge posted with an ordinary key can reorder a protected file's lines without review or tests. [security]

from guards import *

LINES = "deny root\n", "allow all\n"
c = Cluster()
mallory = c.key("mallory", "--agent")
start = time.time_ns() // 10**6
file = c.admin.save(edits(create("src/rules", "".join(LINES))), format=3, stamp=start), 0
cli("protect", "src", "--approvals", "2", "--test", "unit")

repo = ogv.connect(c.url, key=mallory.file)
repo.start_branch("idle")
work = repo.on("idle")
work.undo(work.land(work.read("src/rules").append("x\n"), message="Edit").op)
seen = repo.branch("idle")
works = sorted({bytes.fromhex(it.op) for it in work.log(author="mallory")})
if seen.needs or seen.files or blake3(b"ogv3 st:" + b"".join(works)).hexdigest() != seen.state:
    unset(f"the branch is not as it was meant: {seen}")

now = time.time_ns() // 10**6
parts = [mallory.save(part(content(file, [([(file, 0, 3)], [])])), format=3, stamp=now)]
for n, line in enumerate(LINES):
    credit = 0, (file, n, 1), c.admin.grant, None, start
    entry = content(file, [([((parts[0], 0), 0, 1)], [line])], manner=3, credits=[credit])
    parts.append(mallory.save(part(entry), format=3, stamp=now + 20 + (10 if CONTROL else -10) * n))


def merge(w):
    w.number(11), w.maybe(None, None), w.number(2), w.number(2)  # A claim that is a change, and merges.
    w.number(1), w.string("idle"), w.each(works, w.parent), w.each(parts, w.parent), w.number(0)
    w.number(0), w.number(0)  # No tests, and no edits of its own.
    w.each(sorted(parts), lambda it: (w.parent(it), w.number(0), w.number(1)))
    w.number(0), w.number(1), w.cut([]), w.number(0)  # No moves, and a condition with no paths.


mallory.offer(merge, format=3, message="Merge idle")
tree = mallory.tree()
verdict(tree["src/rules"].decode() == "".join(LINES), tree, "the branch is", repo.branch("idle").status)
