"""The west is cut off, and main gets a file that a branch's test needs. Then `ogv test` starts in the west, and the cut
heals while its command runs.
Wrong: it records a failure, of a tree that lacked acknowledged work, and gives no warning. Right: it passes, or exits with 75.
`CONTROL=1` heals the cut first."""

from clusterlab import *

confine()
c = Cluster(*PATIENT).as_default()
ada, ci = c.client("ada"), c.client("ci", "west-1")
ada.start_branch("b"), ada.on("b").land(ogv.create("f", "f\n"), message="Add")
until_healed(ci), ci.ls()
cli("cluster", "cut", c.dir, "west")
until_apart(ci)
ada.land(ogv.create("needed", "x\n"), message="Mend main")
heal = lambda: (cli("cluster", "heal", c.dir), until_healed(ada, ci))
CONTROL and heal()
script = f"touch {SIGNALS}/started; until [ -e {SIGNALS}/healed ]; do sleep 0.1; done; [ -e needed ]"
options = "--url", c.url("west-1"), "--key", c.known_key("ci")
pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
test = spawn(OGV, "test", "b", "--as", "unit", ALLOW_SIGNALS, *options, "--", "sh", "-c", script, **pipes)
until(lambda: (SIGNALS / "started").exists() or test.poll() is not None, 6)  # It may wait for the heal.
heal(), put(SIGNALS / "healed", "")
said = test.communicate()[0]
verdict(test.returncode in (0, 75), test.returncode, said)
