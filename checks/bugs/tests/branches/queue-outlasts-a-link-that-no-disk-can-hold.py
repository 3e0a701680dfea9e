"""An agent whose key may write only `docs` lands an empty symbolic link there. A clone leaves it out, with a warning.
An approved branch changes only `src`, which is protected.
Wrong: the queue of `src` exits, as it cannot write that link, and so does `ogv test`. Nothing can be merged into `src`.
Right: the link is refused, or the branch is merged.
With CONTROL=1 the link has a target."""

# Known issue: A symbolic link with an empty target, even in an unrelated directory, makes the queue and `ogv test` exit. [crash or hang]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, ci = (c.client(name) for name in ("ada", "bob", "ci"))
cli("protect", "src", "--test", "unit", "--tester", "ci")
scribe = ogv.connect(c.url(), key=new_key("scribe", "--agent", "--write", "docs"))
with contextlib.suppress(ogv.Error):
    scribe.land(ogv.create("docs/latest", "v1" if CONTROL else "", mode="symlink"), message="Link")
ada.start_branch("fix"), ada.on("fix").land(ogv.create("src/fix", "line\n"), message="Fix")
cli("approve", "fix", who="bob")

said = run("queue", "src", "--as", "unit", "--once", "--key", ROOT / "ci.key", "--", "true")
verdict(cli("branch", "fix")["status"] == "merged", said)
