"""One branch moves a file into a path that is protected later. Another deletes a file whose path a second one waits for.
Wrong: `branch` says that they need nothing, and `submit` is refused. Right: both say the same, and the hints work."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({"free": "free\n"})
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.latest(), bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)
(
    ada.land(ogv.create("lib/both", "ada\n"), message="Add"),
    bob.land(ogv.create("lib/both", "bob\n"), message="Add"),
)
c.admin("heal")
until_healed(ada, bob)
land = lambda name, edit: ada.on(name).land(edit, message=name)
ada.start_branch("move"), land("move", ada.on("move").read("free").move("src/free"))
ada.start_branch("room"), land("room", ada.on("room").read("lib/both").delete())
cli("protect", "src", "--url", c.url())
bob.approve("move"), ada.latest()
for name in "move", "room":
    needs = ada.branch(name).needs
    status, said = run("submit", name, "--url", c.url())
    status or unset(f"{name} was merged")
    if [need.kind for need in needs] != ["path"] or needs[0].message not in said["error"]["message"]:
        verdict(False, needs, said)
(
    land("move", ada.on("move").read("src/free").move("free")),
    land("move", ada.on("move").read("free").move("src/free")),
)
bob.approve("move"), ada.submit("move")
ada.decide(ada.conflicts()[0], drop=True), ada.submit("room")
verdict(tree(ada) == {"src/free": "free\n"}, tree(ada))
