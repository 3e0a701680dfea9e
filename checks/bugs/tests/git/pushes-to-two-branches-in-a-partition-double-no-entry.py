"""With `regional` placement, two clones push one commit with an entry while a region is cut off, each to a branch of another name.
Wrong: both are merged, and main has the entry twice. Right: once. CONTROL=1 cuts nothing off."""

from pushing import *

confine()
nodes = cluster_up("c", "--nodes", 3, "--regions", 3, "--placement", "regional", name="ada")
os.environ["OGV_URL"] = nodes[0]["url"]
clients = ada, *_ = [ogv.connect(node["url"]) for node in nodes]
create(ada, {"NEWS": "top\n", ".ogvrules": "NEWS=all\n"})
export()
bob, twin = Clone("bob", url=nodes[1]["url"]), Clone("twin", who="bob", url=nodes[2]["url"])
bob.commit({"NEWS": "top\nfix\n"}), twin("pull", "-q", bob.dir), until_healed(*clients)
if not CONTROL:
    cli("cluster", "cut", ROOT / "c", nodes[1]["region"]), until_apart(*clients)
said = [clone.run("push", "origin", f"HEAD:{clone.dir.name}") for clone in (bob, twin)]
need(any(status == 0 for status, _ in said), said)
cli("cluster", "heal", ROOT / "c"), until_healed(*clients)
run("submit", "bob"), run("submit", "twin"), until_healed(*clients)
verdict(tree(ada)["NEWS"] == "top\nfix\n", tree(ada), said)
