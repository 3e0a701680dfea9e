"""A branch changes every third of the 100,000 equal lines of a 200 KB file. Its land takes a second.
Wrong: the submit has not ended after two minutes, as the gate now works out the net change too. Right: it is merged, as by 0.4.0
in 25 s. `CONTROL=1` has a tenth of the lines."""

from clusterlab import *

c = Cluster().as_default()
ada, count = c.client("ada", timeout=60), 10_000 if CONTROL else 100_000
ada.land(ogv.create("labels", "a\n" * count), message="Add")
ada.start_branch("b")
on = ada.on("b")
on.land(on.read("labels").write("".join("a\n" if n % 3 else "za\n" for n in range(count))), message="Relabel")
began = time.monotonic()
try:
    status, said = run("submit", "b", "--timeout", "100", timeout=120)
except subprocess.TimeoutExpired:
    status, said = None, "no end"
c.kill(*c.nodes)
verdict(status == 0, f"after {time.monotonic() - began:.0f} s:", said)
