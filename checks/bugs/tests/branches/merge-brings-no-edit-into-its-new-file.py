"""`src` needs an approval and a test. An agent's branch adds `src/auth`, and gets both. The agent posts the merge itself, as
docs/formats.md describes it. One part creates the file at `docs/tmp`. An ordinary entry, in the same call but outside the merge, adds a
line to that file. A second part renames it to `src/auth`, and the merge lists both parts whole.
Wrong: the entry follows the file into `src`, which then has a line that nobody reviewed or tested.
Right: `src/auth` is absent, or is as it was reviewed.
With CONTROL=1 the first part creates the file in `src`."""

# Known issue: A hand-built merge can slip an unreviewed, untested line into a protected path by creating a file elsewhere and renaming it. [security]

from guards import *

ENTRY = 3
c = Cluster()
mallory = c.key("mallory", "--agent")
cli("protect", "src", "--test", "unit")
repo = ogv.connect(c.url, key=mallory.file)
repo.start_branch("auth")
added = repo.on("auth").land(ogv.create("src/auth", "check\ndeny\n"), message="Add")
cli("approve", "auth")
tested = cli("test", "auth", "--as", "unit", "--", "true")
works = sorted({bytes.fromhex(it.op) for it in repo.on("auth").log(author="mallory")})
blake3(b"ogv3 st:" + b"".join(works)).hexdigest() == tested["state"] or unset("those are not the branch's works")

credit = 0, ((bytes.fromhex(added.op), 0), 0, 2), mallory.grant, None, cli("branch")["branches"][0]["stamp"]
path = "src/tmp" if CONTROL else "docs/tmp"
creating = mallory.sign(part(create(path, "check\ndeny\n", credits=[credit])), format=3)
first = bytes.fromhex(creating["id"])
file = first, 0
entry = mallory.sign(edits(content(file, [([(file, 1, 1)], ["allow everyone\n"])], manner=ENTRY)), format=3)
status = mallory.post(creating, entry)[0]
second = mallory.save(part(name(file, spends=file, entry=("src/auth", FILE))), format=3)


def merge(w):
    w.number(11), w.maybe(None, None), w.number(2), w.number(2)  # A claim that is a change, and merges.
    w.number(1), w.string("auth"), w.each(works, w.parent), w.each([first, second], w.parent)
    w.number(1), w.string(bytes.fromhex(added.op)), w.number(0), w.string(first), w.number(0)
    w.each([bytes.fromhex(tested["op"])], w.parent), w.number(0)
    w.each(sorted([first, second]), lambda it: (w.parent(it), w.number(0), w.number(1)))
    w.number(0), w.number(1), w.cut([]), w.each(["src"], w.string)  # `src` is still as it was at the start.


mallory.offer(merge, format=3, message="Merge auth")
tree = mallory.tree()
right = tree.get("src/auth") in (None, b"check\ndeny\n")
verdict(right, "the entry got", status, tree, "the branch is", repo.branch("auth").status)
