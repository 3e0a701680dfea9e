"""A rule that a finished import has brought binds a later import, as any other rule of the cluster does.

A cluster is restored from a first backup, and a second is imported, which brings the rule that protects `src`. That cluster takes over.
The old one serves as a sandbox: the admin ends the rule there, and Ada edits `src`. Its next bundle is imported, without `--override-rules`.

Wrong: the import ends the rule and puts the unreviewed edit in `src`. It exits with 0, and warns of nothing.
Right: it stops, and `src` is as it was.
CONTROL=1 restores from the second backup, so that the rule is not imported.
"""

from clusterlab import *

old = Cluster(*ONE).as_default()
ada = old.client("ada")
ada.land(ogv.create("src/app", "app\n"), message="Start")
cli("bundle", "export", ROOT / "1")
cli("protect", "src")
cli("bundle", "export", ROOT / "2")
new = Cluster(*ONE, "--restore", ROOT / ("2" if CONTROL else "1"), name="new")
new.admin("upgrade")
url = "--url", new.url()
cli("bundle", "import", ROOT / "2", *url)
cli("protect", *url)["rules"] or unset("the rule did not come")

cli("protect", "src", "--off")
ada.latest(), ada.land(ada.read("src/app").append("try\n"), message="Try")
cli("bundle", "export", ROOT / "3")
done = execute("bundle", "import", ROOT / "3", *url)
verdict(new.tree() == {"src/app": "app\n"}, done, "the rules are", cli("protect", *url)["rules"], new.tree())
