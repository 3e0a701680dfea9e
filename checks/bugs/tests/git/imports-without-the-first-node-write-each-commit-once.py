"""The cluster's first node is killed. Machines in the other two regions import the same new commit at the same moment.
Wrong: the log has it twice. Right: it comes in once. `CONTROL=1` runs them in turn."""

from clusterlab import *

c = Cluster(*PATIENT, "--nodes", "3", "--round-trips", "200,200,200").as_default()
git(ROOT, "init", "-q", "-b", "main", "g")
commit("f", "one\n"), cli("git", "import", "g", *PATIENT), commit("second", "two\n")
keys = {node: c.key(node, "--vouch", *PATIENT) for node in ("west-1", "north-1")}
repos = [ogv.connect(c.url(node), timeout=60) for node in keys]
until_healed(*repos)
c.kill("east-1")
imports = []
for node, file in keys.items():
    machine = os.environ | {"OGV_HOME": str(ROOT / node), "OGV_URL": c.url(node)}
    imports.append(spawn(OGV, "git", "import", ROOT / "g", "--key", file, *PATIENT, env=machine))
    CONTROL and imports[-1].wait()
statuses = [it.wait() for it in imports]
repos[0].latest()
logged = sum(it.message.startswith("second") for it in repos[0].log())
verdict(logged == 1, f"{statuses}; {logged} entries for one commit")
