"""With `regional` placement, two clones of one key push the same commit while a region is cut off, to a branch and to main.
Last, one pushes a commit, and the other pushes it and then one more.
Wrong: main gets the entries of a list twice. Right: such a branch is not merged, and to push again mends it."""

from pushing import *

confine()
nodes = cluster_up("c", "--nodes", 3, "--regions", 3, "--placement", "regional", name="ada")
os.environ["OGV_URL"] = nodes[0]["url"]
clients = ada, *_ = [ogv.connect(node["url"]) for node in nodes]
create(ada, {"NEWS": "top\n", ".ogvrules": "NEWS=all\n"})
export()
bob, twin = Clone("bob", url=nodes[1]["url"]), Clone("twin", who="bob", url=nodes[2]["url"])


def add(entry):
    bob.commit({"NEWS": (bob.dir / "NEWS").read_text() + f"{entry}\n"})


for target in ("fix", "main", "more"):
    until_healed(*clients), export(), bob.start_over(), add(target)
    twin("fetch", "-q", bob.dir), twin("reset", "-q", "--hard", "FETCH_HEAD")
    cli("cluster", "cut", ROOT / "c", nodes[1]["region"])
    until_apart(*clients)
    for clone in (bob, twin):
        clone.env["OGV_TIMEOUT"] = "4"
        status, said = clone.run("push", "origin", f"HEAD:{target}")
        need(status == 0 or target == "main", said)
        del clone.env["OGV_TIMEOUT"]
    if target == "more":
        add("last"), bob.push("HEAD:more")
    cli("cluster", "heal", ROOT / "c")
    until_healed(*clients)
    if target != "main":
        status, said = run("submit", target)
        expect(status != 0 and "two pushes have crossed" in str(said), said, tree(ada))
        expect([it["kind"] for it in cli("branch", target)["needs"]] == ["push"])
    bob.push(f"HEAD:{target}"), until_healed(*clients)
    twin.push("HEAD:main") if target == "main" else cli("submit", target)
    until_healed(*clients)
    expect(tree(ada)["NEWS"] == (bob.dir / "NEWS").read_text(), target, tree(ada))
    expect(open_branches() == [], open_branches())
verdict(True)
