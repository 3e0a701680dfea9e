"""`src` is protected. The admin restores a backup as a sandbox, and ends the rule there. Ada edits `src` in the sandbox.
The admin imports the sandbox's bundle into the real cluster, without `--override-rules`. It stops, as `src` is protected.
Wrong: that import has ended the real cluster's rule, and not said so. Anyone can now land in `src`, and the same
command then brings in Ada's edit. Right: `src` is as it was.
With CONTROL=1 the sandbox keeps the rule, and Ada's edit is reviewed and merged there."""

# Known issue: Importing a bundle in which a path's protection was ended silently ends it in this cluster too, even without `--override-rules`. [security]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada = c.client("ada")
ada.land(ogv.create("src/app", "app\n"), message="Start")
cli("protect", "src")
cli("bundle", "export", ROOT / "backup")

sandbox = Cluster(*ONE, "--restore", ROOT / "backup", name="sandbox")
sandbox.admin("upgrade")
there, url = sandbox.client("ada"), ("--url", sandbox.url())
if CONTROL:
    there.start_branch("try"), there.on("try").land(there.read("src/app").append("try\n"), message="Try")
    cli("approve", "try", *url), cli("submit", "try", *url)
else:
    cli("protect", "src", "--off", *url)
    there.latest(), there.land(there.read("src/app").append("try\n"), message="Try")
cli("bundle", "export", ROOT / "tried", *url)

first = run("bundle", "import", ROOT / "tried")
rules = [rule["paths"] for rule in cli("protect")["rules"]]
with contextlib.suppress(ogv.Error):
    ada.latest(), ada.land(ogv.create("src/direct", "unreviewed\n"), message="Straight on main")
again = run("bundle", "import", ROOT / "tried")
verdict(tree(ada) == {"src/app": "app\n"}, first, "the rules are then", rules, "again:", again[0], tree(ada))
