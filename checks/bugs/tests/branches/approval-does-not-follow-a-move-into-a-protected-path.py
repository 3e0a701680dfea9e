"""`deploy` is protected. Bob approves Ada's branch, which adds `samples/run.sh`, under no rule. Another branch, which
Bob also approves, moves `samples` with its one harmless file into `deploy`. Ada then submits the first branch.
Wrong: `deploy/samples/run.sh` is on main, though no reviewer was shown a file at that path.
Right: the branch needs a new approval. CONTROL=1: the directory is not moved."""

# Known issue: A branch's approval still counts after its directory is moved into a protected path, so its new files arrive there without fresh review. [security]

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob = (c.client(name) for name in ("ada", "bob"))
ada.land(ogv.create("samples/readme", "words\n"), ogv.create("deploy/main", "main\n"), message="Start")
cli("protect", "deploy")
ada.start_branch("sample"), ada.on("sample").land(ogv.create("samples/run.sh", "danger\n"), message="A sample")
cli("approve", "sample", who="bob")
if not CONTROL:
    cli("clone", os.environ["OGV_URL"], ROOT / "w", who="ada")
    cli("switch", "--new", "move", cwd=ROOT / "w")
    cli("mv", "samples", "deploy/samples", cwd=ROOT / "w")
    cli("land", "-m", "Move", cwd=ROOT / "w")
    cli("approve", "move", who="bob"), cli("submit", "move", who="ada")
status, said = run("submit", "sample", who="ada")
ada.latest()
verdict("deploy/samples/run.sh" not in tree(ada), "submit exits with", status, list(tree(ada)))
