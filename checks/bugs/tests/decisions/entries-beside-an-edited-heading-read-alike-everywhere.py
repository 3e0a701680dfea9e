"""Steps, all with the Python client, on three nodes, within five seconds. CHANGELOG.md is a list, with a heading on its first line.
1. Ada adds the entry `first` below the heading. Bob reads the file.
2. Ada rewords the heading. Cy reads the file.
3. Cy signs an entry below the heading, and a moment later Bob signs one there too. Bob's arrives first.
Then all nodes are read at one exact token, of which one has been restarted, and `ogv verify` is run.
Wrong: running nodes have `bob` above `cy`, while the rule and a full replay have `cy` above `bob`. So `ogv verify` fails,
and the restarted node gives other bytes and digests than the rest, under one frontier.
Right: all nodes give one answer, which is that of a full replay.
CONTROL=1 sends the two entries in the order in which they were signed."""

# Known issue: UNWRITTEN entries-beside-an-edited-heading-read-alike-everywhere [wrong answer]

from clusterlab import *

c = Cluster().as_default()
c.fill({".ogvrules": "CHANGELOG.md=all\n", "CHANGELOG.md": "# Changes\n- old\n"})
ada, bob, cy = (c.client(name) for name in ("ada", "bob", "cy"))


def read(who):
    """Also waits until every node has reduced the file, so that each step reaches them by itself."""
    token = who.latest()
    [c.get("ada", "file", node, path="CHANGELOG.md", after=token) for node in c.nodes]
    return who.read("CHANGELOG.md")


began = time.monotonic()
ada.land(read(ada).splice(1, 1, "- first\n"), message="An entry")
bobs = read(bob)
ada.land(read(ada).splice(0, 1, "# Changelog\n"), message="Reword the heading")
cys = read(cy)
time.sleep(0.02)
changes = [cy.sign(cys.splice(1, 1, "- cy\n"), message="Cy's entry")]
time.sleep(0.02)
changes.append(bob.sign(bobs.splice(1, 1, "- bob\n"), message="Bob's entry"))
time.monotonic() - began < 4.5 or unset("the steps took too long")
for who, change in list(zip((cy, bob), changes))[:: 1 if CONTROL else -1]:
    who.send(change).held is False or unset("an entry did not land")
    read(who)

token = ada.latest()
c.kill("north-1")
c.up()
becomes_ready(c.dir, 60) or unset("the node did not come back")
texts = [c.get("ada", "file", node, path="CHANGELOG.md", at=token)["text"] for node in c.nodes]
digests = [c.get("ada", "digest", node, at=token) for node in c.nodes]
status, said = run("verify", "--every-region")
verdict(
    len(set(texts)) == 1 and all(it == digests[0] for it in digests) and status == 0,
    f"texts {texts}; frontiers {[it['frontier'][:8] for it in digests]}; trees {[it['tree'][:8] for it in digests]};",
    f"verify: {status} {str(said)[:130] if status else ''}",
)
