"""The west is cut off, and main gets a file that an approved branch needs. Then a queue starts in the west, and the cut
heals while its test runs.
Wrong: it blames the branch, with no warning, so that waits though it passes on main. Right: it is merged.
`CONTROL=1` heals the cut first."""

from clusterlab import *

confine()
c = Cluster(*PATIENT).as_default()
ada, ci = c.client("ada"), c.client("ci", "west-1")
cli("protect", "src", "--test", "unit", "--tester", "ci")
ada.start_branch("b"), ada.on("b").land(ogv.create("src/f", "f\n"), message="Add"), cli("approve", "b")
until_healed(ci), ci.ls()
cli("cluster", "cut", c.dir, "west")
until_apart(ci)
ada.land(ogv.create("needed", "x\n"), message="Add what it needs")
heal = lambda: (cli("cluster", "heal", c.dir), until_healed(ada, ci))
CONTROL and heal()
script = f"touch {SIGNALS}/started; until [ -e {SIGNALS}/healed ]; do sleep 0.1; done; [ -e needed -o ! -e src/f ]"
options = "--url", c.url("west-1"), "--key", c.known_key("ci")
queue = "queue", "src", "--once", "--as", "unit", ALLOW_SIGNALS, *options, "--", "sh", "-c", script
first = spawn(OGV, *queue, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
until(lambda: (SIGNALS / "started").exists() or first.poll() is not None, 6)  # It may wait for the heal.
heal(), put(SIGNALS / "healed", "")
said = first.communicate()[0], execute(*queue).stdout
verdict(cli("branch", "b")["status"] == "merged", said)
