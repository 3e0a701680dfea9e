"""Bob edits two files on a branch. Main makes one a link, and deletes the other. Bob keeps his side of the first conflict, and all sides of the second.
Wrong: both are refused as `ambiguous`. For the link `--file` is too, though the hint says to keep a side or give a file, so his edit can only be dropped.
Right: as conflicts.md has it, the keep "gives a regular file again", and `--all` "restores the file". `CONTROL=1` has Bob land on main."""

# Known issue: When main deletes a file or makes it a link, keeping a branch's conflicting edit can be refused as `ambiguous`. [broken promise]

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"linked": "old\n", "deleted": "old\n"})
ada, where = c.client("ada"), "main" if CONTROL else "b"
CONTROL or ada.start_branch(where)
bob = c.client("bob").on(where)
edits = [bob.read(path).append("bob\n") for path in ("linked", "deleted")]
linked = ada.read("linked")
ada.land(linked.write("target"), linked.chmod("symlink"), message="A link")
ada.land(ada.read("deleted").delete(), message="Delete")
time.sleep(2.5)
for edit in edits:
    bob.land(edit, message="Edit")

put("merged", "old\nbob\n")
refusals = []
for path, *choice in ("linked", "--keep", "bob"), ("linked", "--file", ROOT / "merged"), ("deleted", "--all"):
    for conflict in cli("conflicts", path, "--branch", where, who="bob")["conflicts"]:
        status, answer = run("decide", conflict["id"], *choice, "--branch", where, who="bob")
        status and refusals.append(f"\n{choice[0]}: {answer['error']['message']}")
verdict(tree(bob) == dict.fromkeys(("linked", "deleted"), "old\nbob\n"), tree(bob), *refusals)
