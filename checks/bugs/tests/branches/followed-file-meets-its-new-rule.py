"""A branch's new file is approved, and then follows its directory to a path that only another reviewer answers for.
Wrong: it gets there on the first approval.
Right: once its author has put it there, it needs the approval that the rule of its new path asks for."""

from clusterlab import *

c = Cluster(*ONE)
os.environ["OGV_URL"] = c.url()
c.fill({"free/old": "old\n"})
ada, bob, owner = map(c.client, ["ada", "bob", "owner"])
ada.start_branch("add"), ada.on("add").land(ogv.create("free/new", "new\n"), message="Add")
bob.approve("add")
ada.land(ogv.move_directory("free", "src"), message="Move")
cli("protect", "src", "--reviewer", "owner")
status, said = run("submit", "add")
if not status or 'approval for "src"' not in said["error"]["message"]:
    verdict(False, said, tree(ada))
for old, new in ("src/new", "new"), ("new", "src/new"):
    ada.on("add").land(ada.on("add").read(old).move(new), message="Put it there anew")
bob.approve("add")
run("submit", "add")[0] or verdict(False, "it is merged without the owner")
owner.approve("add"), cli("submit", "add")
verdict(sorted(tree(ada)) == ["src/new", "src/old"], tree(ada))
