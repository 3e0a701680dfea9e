"""With `regional` placement, the west is cut off. Ada starts a release line from v1, and Bob one of that name from v2.
Wrong: after the heal they are one branch, on one of the tags. One author's tree has changed, and no conflict says so.
Right: each keeps its tag, or the branch has a conflict. CONTROL=1 starts both from v1.
"""

# Known issue: If two sides of a `regional` partition start a branch of one name from different bases, one silently gets the other's base at the heal. [wrong answer]

from clusterlab import *

confine()
c = Cluster(*PATIENT, "--nodes", "2", "--regions", "2", "--placement", "regional").as_default()
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.land(ogv.create("f", "v1"), message="Start"), ada.tag("v1")
ada.land(ada.read("f").write("v2"), message="Go on"), ada.tag("v2")
bob.latest(), bob.tags()
cli("cluster", "cut", c.dir, "west")
until_apart(ada, bob)
started = []
for repo, tag in (ada, "v1"), (bob, "v1" if CONTROL else "v2"):
    with contextlib.suppress(ogv.Error):
        repo.start_branch("hotfix", from_tag=tag)
        started.append((repo.on("hotfix"), tag))
started or unset("nobody could start it")
cli("cluster", "heal", c.dir)
until_healed(ada, bob)
got = [(tag, work.read("f").text) for work, tag in started]
verdict(all(tag == text for tag, text in got) or ada.on("hotfix").conflicts(), got)
