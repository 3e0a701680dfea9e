"""An agent that may grant keys writes a branch under a key of its own making, and approves under its own, or a third.
Wrong: that counts, so one agent changes a protected path alone. Right: only a key that it cannot hold counts."""

from clusterlab import *

c = Cluster(*ONE)
os.environ["OGV_URL"] = c.url()
c.key("ada"), new_key("lead", "--agent", "--can-grant", who="ada"), new_key("other", "--agent", who="ada")
new_key("writer", "--agent", who="lead"), new_key("critic", "--agent", who="lead")
cli("protect", "src"), cli("protect", "named", "--reviewer", "critic")
writer, got = c.client("writer"), {}
for path in "src/lead", "src/critic", "src/other", "src/ada", "named/critic":
    writer.start_branch(path)
    writer.on(path).land(ogv.create(path, "line\n"), message="Add")
    c.client(Path(path).name).approve(path)
    got[path] = run("submit", path, who="lead")[1]
verdict(sorted(tree(writer)) == ["named/critic", "src/ada", "src/other"], got)
