"""Bob's branch `fix` is merged, and Cy starts a new one of that name. Bob's program still has its `on("fix")`, and two changes
that it had signed. His MCP session is still on the branch too. Each lands again.
Wrong: the edits go to Cy's branch. Right: they are refused, until Bob asks for the branch anew."""

from desk import *

ada = up()
create(ada, {"a": "a\n"})
bob, cy = agent(ada, "bob"), agent(ada, "cy")
bob.start_branch("fix")
his, mcp = bob.on("fix"), Mcp("--key", ROOT / "bob.key")
his.land(his.read("a").append("mended\n"), message="Mend")
need("You are on" in mcp("switch", name="fix"), "the switch")
need(not mcp.write("first").get("isError"), "the first write")
bob.latest()
one, two = (his.sign(ogv.create(path, "x\n"), message="Signed") for path in ("one", "two"))
ada.submit("fix"), cy.start_branch("fix")
time.sleep(2.1)

for land in lambda: bob.on("fix").send(one), lambda: his.send(two), lambda: his.land(ogv.create("landed", "x\n"), message="Landed"):
    with contextlib.suppress(ogv.Error):
        land()
mcp.write("written")
strays = set(tree(cy.on("fix"))) - set(tree(cy))
bob.on("fix").land(ogv.create("joined", "x\n"), message="Join")
verdict(not strays and "joined" in tree(cy.on("fix")), strays)
