# Known issue: If you restore a cluster and then import a newer backup, `sync --restored` says that it lacks work which it has. Clone anew, and copy your edits over. [wrong answer]
"""Wrong answer: `sync --restored` says that the cluster lacks work which it has, and the working copy is stranded for good.

The cluster is restored from the night's backup, and a newer backup is then imported, as the manual advises. The cluster now has
every operation, and the same digests of tree and authors. But each copy that has synced since the night is refused with "this
working copy has seen work that the cluster lacks". It can never land again: its edits must be carried to a new clone by hand.
A Git mirror of the same state is accepted.

Promise (docs/operating.md, "Importing into a running cluster"): `bundle import` is for "a restored copy that has fallen behind".
"Everything", step 3: "Run `ogv sync --restored URL` in each working copy", which "keeps its local edits".

Steps: backup, land, sync a copy, edit it, second backup. Restore the first, import both, and move the copy.
CONTROL=1 restores both at once. A refusal is right too, if it does not say that the cluster lacks work.

Cause: `WorkingCopy::move_to` (workdir/src/restored.rs) compares the packs of its tokens. An import saves the same operations
in packs of the new cluster."""

from desk import *

ada = up()
create(ada, {"f": "one\n", "g": "one\n"})
cli("bundle", "export", "night.bundle")
ada.land(ada.read("f").append("two\n"), message="Two")
cli("clone", os.environ["OGV_URL"], "copy")
put("copy/g", "one\nmine\n")
cli("bundle", "export", "noon.bundle", "--base", "night.bundle")
before = cli("digest")
cli("cluster", "down", "c")

chain = ["night.bundle", "noon.bundle"]
url = os.environ["OGV_URL"] = cluster_up("new", *ONE, "--restore", *chain[: 2 if CONTROL else 1])[0]["url"]
cli("cluster", "upgrade", "new")
cli("bundle", "import", *chain)
after = cli("digest")
need(all(before[it] == after[it] for it in ("tree", "attribution")), "the cluster should have all the work")

status, said = run("sync", "--restored", url, cwd=ROOT / "copy")
verdict(status == 0 or "lacks" not in str(said), "exit:", status, said)
