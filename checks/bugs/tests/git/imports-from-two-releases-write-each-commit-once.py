"""One region has been upgraded. A machine of each release imports the same new commit at about the same moment, eight times over.
Wrong: the log has it twice. Right: it comes in once, and an import succeeds. `CONTROL=1` runs them in turn."""

from clusterlab import *

NEW = {"OGV_TEST_NEXT_RELEASE": "1"}
c = Cluster(*PATIENT, "--nodes", "3", "--round-trips", "200,200,200").as_default()
git(ROOT, "init", "-q", "-b", "main", "g")
commit("f", "one\n"), cli("git", "import", "g", *PATIENT)
keys = {node: c.key(node, "--vouch", *PATIENT) for node in ("north-1", "east-1")}
c.kill("north-1"), c.up(*PATIENT, env=NEW)
until(c.is_ready, 60) or unset("north did not get ready")
repo = ogv.connect(c.url(), timeout=60)
for n in range(8):
    commit(f"new{n}", "two\n")
    imports = []
    for (node, file), release in zip(keys.items(), (NEW, {})):
        machine = os.environ | release | {"OGV_HOME": str(ROOT / node), "OGV_URL": c.url(node)}
        imports.append(spawn(OGV, "git", "import", ROOT / "g", "--key", file, *PATIENT, env=machine))
        # North's takes longer to get to its check.
        imports[-1].wait() if CONTROL else time.sleep(n / 8)
    statuses = sorted(it.wait() for it in imports)
    repo.latest()
    logged = sum(it.message.startswith(f"new{n}") for it in repo.log())
    if logged != 1 or statuses not in ([0, 0], [0, 75]):
        verdict(False, f"{statuses}; {logged} entries for one commit")
verdict(True)
