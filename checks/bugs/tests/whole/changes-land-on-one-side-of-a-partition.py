"""Input: regional placement, and west is cut off. Ada (east) and Bob (west) each try rival changes, moves and deletes, and decide and undo the same things.
Without the fix: both sides land them, and the heal takes some back or leaves them split.
Right: Ada's land and stay. Bob's are refused at once with `no_majority`, in every interface, and leave nothing. His edits of one file land."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill(
    dict.fromkeys(
        ["a", "b", "moved", "deleted", "each", "other", "kept/x", "dropped/x", "u", "v", "alone", "copied"],
        "old\n",
    )
)
ada, bob, cy = c.client("ada"), c.client("bob", "west-1"), c.client("cy")
for home in ("kept", "dropped"):
    stale = cy.read(f"{home}/x")
    ada.land(ada.read(f"{home}/x").append("ada\n"), message="First")
    cy.land(stale.append("cy\n"), ogv.create(f"{home}/new", "cy\n"), message="Held").held or unset(
        "it is not held"
    )
earlier = ada.land(*(ada.read(path).write("ada\n") for path in "uv"), message="To undo").op
until_healed(ada, bob)
bot, copy = Http(c, "bot", "west-1"), ROOT / "copy"
posted = bot.draft(dict.fromkeys("ab", "bot\n"))
cli("clone", c.url("west-1"), copy, "--key", c.known_key("bob"))
c.admin("cut", "west")
until_apart(ada, bob)

deeds = {
    "change": lambda repo, name: repo.land(*(repo.read(path).write(name) for path in "ab"), message=name),
    "move": lambda repo, name: repo.land(repo.read("moved").move(name), message=name),
    "delete": lambda repo, name: repo.land(repo.read("deleted").delete(), message=name),
    "each": lambda repo, name: repo.land(
        repo.read("each").delete(), repo.read("other").write(name), message=name, each_file=True
    ),
    "keep": lambda repo, _: repo.decide(repo.conflicts("kept")[0], keep_all=True),
    "drop": lambda repo, _: repo.decide(repo.conflicts("dropped")[0], drop=True),
    "undo": lambda repo, _: repo.undo(earlier),
}
told, began = {}, time.time()
for what, deed in deeds.items():
    try:
        told[what] = deed(bob, "bob")
    except ogv.Error as error:
        told[what] = error.code
told["http"] = bot("operations", posted).get("error", {}).get("code")
for path in ("a", "copied"):
    (copy / path).write_text("bob\n")
told["copy"] = run("land", "-m", "Two", cwd=copy)[1].get("error", {}).get("code")
took = time.time() - began
cli("land", "-m", "One", "copied", cwd=copy)
held = [
    bob.land(bob.read("alone").write("bob\n"), message="One").held,
    *(deed(ada, "ada").held for deed in deeds.values()),
]
expected = tree(ada) | {"alone": "bob\n", "copied": "bob\n"}
c.admin("heal")
until_healed(ada, bob)
has_changed = until(lambda: tree(bob) != expected or listed(bob), 5)
verdict(
    set(told.values()) == {"no_majority"} and took < 25 and not any(held) and not has_changed,
    told,
    took,
    held,
    tree(bob),
    listed(bob),
)
