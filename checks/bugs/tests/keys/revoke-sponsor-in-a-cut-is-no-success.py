# Input: `regional` placement, and west is cut off. Ada grants an agent in west. An admin in east runs `ogv key revoke --sponsor ada`. Heal.
# The bug was: exit status 0, with only the usual warning of an incomplete read. After the heal that agent still writes, and `key list` shows it in force.
# Right: it fails retryably, as `undo --sponsor` does, or the agent is stopped (commands.md: "stop them, for good"). CONTROL=1 heals first.
from clusterlab import *

confine()
cluster = Cluster("--nodes", "9", "--placement", "regional")
urls = cluster.urls()
token = cli("key", "new", ROOT / "ada", "--name", "ada", "--url", urls["east"])["token"]
cli("key", "new", ROOT / "old", "--name", "old", "--agent", "--key", ROOT / "ada", "--url", urls["west"])
time.sleep(1)
cli("cluster", "cut", cluster.dir, "west")
time.sleep(7)
cli("key", "new", ROOT / "new", "--name", "new", "--agent", "--key", ROOT / "ada", "--url", urls["west"])
CONTROL and (cli("cluster", "heal", cluster.dir), time.sleep(5))
done = execute("--json", "key", "revoke", "--sponsor", "ada", "--url", urls["east"])
status, answer, warning = done.returncode, json.loads(done.stdout or "null"), done.stderr
cli("cluster", "heal", cluster.dir)
time.sleep(5)
try:
    writes = (
        ogv.connect(urls["east"], key=ROOT / "new").land(ogv.create("f", "x\n"), message="Still here").saved
    )
except ogv.Error as error:
    assert error.code == "revoked_key"
    writes = False
verdict(
    status == 75 or not writes,
    {
        "status": status,
        "revoked": [key["name"] for key in answer.get("revoked", [])],
        "warning": warning.strip(),
        "new writes": writes,
    },
)
