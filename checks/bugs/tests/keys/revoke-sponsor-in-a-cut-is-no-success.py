# Input: `regional` placement, and west is cut off. Ada grants an agent in west. An admin in east runs `ogv key revoke --sponsor ada`. Heal.
# The bug was: exit status 0, with only the usual warning of an incomplete read. After the heal that agent still writes, and `key list` shows it in force.
# Right: it fails retryably, as `undo --sponsor` does, or the agent is stopped (commands.md: "stop them, for good"). CONTROL=1 heals first.
from scene import *

confine()
urls = up("--nodes", "9", "--placement", "regional")
token = cli("key", "new", ROOT / "ada", "--name", "ada", "--url", urls["east"])["token"]
cli("key", "new", ROOT / "old", "--name", "old", "--agent", "--key", ROOT / "ada", "--url", urls["west"])
time.sleep(1)
cli("cluster", "cut", CLUSTER, "west")
time.sleep(7)
cli("key", "new", ROOT / "new", "--name", "new", "--agent", "--key", ROOT / "ada", "--url", urls["west"])
CONTROL and (cli("cluster", "heal", CLUSTER), time.sleep(5))
status, answer, warning = run("key", "revoke", "--sponsor", "ada", "--url", urls["east"])
cli("cluster", "heal", CLUSTER)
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
