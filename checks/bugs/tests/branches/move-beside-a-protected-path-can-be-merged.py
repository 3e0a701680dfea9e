"""`src/core` needs an approval and a test. A branch moves the directory `util` into `src`, so `util/text` becomes `src/text`.
It is approved and passes its test, and `ogv branch` says that it is ready.
Wrong: the submit is refused for good, as "it needs the test" that it has passed. Right: it is merged.
With CONTROL=1 the directory moves to `src/util`."""

# Known issue: A branch that moves a directory's contents beside a protected path can be refused permanently for lacking a test it has passed. [broken promise]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob = c.client("ada"), c.client("bob")
ada.land(ogv.create("src/core/app", "app\n"), ogv.create("util/text", "text\n"), message="Start")
cli("protect", "src/core", "--test", "unit")
ada.start_branch("tidy")
ada.on("tidy").land(ogv.move_directory("util", "src/util" if CONTROL else "src"), message="Tidy")
cli("approve", "tidy", who="bob"), cli("test", "tidy", "--as", "unit", "--", "true")
needs, (status, said) = cli("branch", "tidy")["needs"], run("submit", "tidy")
verdict(not status, "it lacks", needs, said, list(tree(ada)))
