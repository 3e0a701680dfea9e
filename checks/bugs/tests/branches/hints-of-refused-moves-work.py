"""One branch renames the directory above a protected path. Another has a new file, which a move on main leads into a protected path.
Right: each is refused, and is merged once its hint has been followed."""

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob = c.client("ada"), c.client("bob")
ada.land(*(ogv.create(path, "line\n") for path in ("src/pay/card", "samples/readme")), message="Start")
cli("protect", "src/pay"), cli("protect", "deploy"), ada.latest()
land = lambda name, edit: ada.on(name).land(edit, message=name)


def refusal(name):
    bob.approve(name)
    status, said = run("submit", name, who="ada")
    ada.latest()
    return said["error"]["message"] if status else ""


for name, edit in (
    ("rename", ogv.move_directory("src", "lib")),
    ("sample", ogv.create("samples/run", "run\n")),
    ("move", ogv.move_directory("samples", "deploy/samples")),
):
    ada.start_branch(name), land(name, edit)
refused = [refusal(name) for name in ("rename", "move", "sample")]
cli("protect", "src/pay", "lib/pay")
for old, new in ("deploy/samples/run", "run"), ("run", "deploy/samples/run"):
    land("sample", ada.on("sample").read(old).move(new))
again = [refusal(name) for name in ("rename", "sample")]
are_hinted = "ogv protect src/pay lib/pay" in refused[0] and "move it in again" in refused[2]
is_merged = set(tree(ada)) == {"lib/pay/card", "deploy/samples/readme", "deploy/samples/run"}
verdict(are_hinted and is_merged, refused, again, tree(ada))
