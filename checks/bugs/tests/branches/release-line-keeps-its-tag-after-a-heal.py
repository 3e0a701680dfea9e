"""With `regional` placement, the west is cut off. Ada closes a branch that she had started from main by mistake, and starts it
again from a tag. Bob lands on it in the west. Main moves on, and the cut heals.
Wrong: the release line now follows main, so its next tag has main's unreleased work.
Right: it keeps its tag. CONTROL=1 leaves out Bob's edit.
"""

from clusterlab import *

confine()
c = Cluster(*PATIENT, "--nodes", "2", "--regions", "2", "--placement", "regional").as_default()
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.land(ogv.create("f", "released\n"), message="Start")
ada.tag("v1"), ada.start_branch("b"), bob.latest(), bob.branch("b")
cli("cluster", "cut", c.dir, "west")
until_apart(ada, bob)
ada.close_branch("b")
ada.start_branch("b", from_tag="v1")
ada.land(ada.read("f").write("unreleased\n"), message="Go on")
with contextlib.suppress(ogv.Error):
    CONTROL or bob.on("b").land(ogv.create("fix", "fix\n"), message="Fix")
cli("cluster", "heal", c.dir)
until_healed(ada, bob)
got = ada.branch("b").base, ada.on("b").read("f").text
verdict(got == ("v1", "released\n"), got)
