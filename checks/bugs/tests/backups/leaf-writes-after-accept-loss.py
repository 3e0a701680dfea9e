# Input: three seats, and a leaf in two of the regions. The seats go back to snapshots that lack some work. Under the alarm each leaf is sent one write, and refuses it. The admin accepts the loss, and restarts any node that asks for it. Later the third region's node is down, and a client is killed while it lands changes to pairs of files.
# Without the fix: a hub refuses all that its leaf hands it from then on, though the leaf shows `ready`. The leaves pass clients' writes on, but their own Voids are never saved. So dead claims stay pending, and each change to their lines fails as not confirmed.
# Right: once the loss is accepted the leaves can write again, and dead claims are voided within seconds.
from concurrent.futures import ThreadPoolExecutor

from storelab import *

PAIRS = 48
CLIENT = f"""
import ogv, sys, threading, time
repo = ogv.connect(sys.argv[1], key=sys.argv[2])
def work(n):
    for turn in range(1000):
        repo.land(*(repo.read(f"{{side}}{{n}}").write(f"{{turn}}\\n") for side in "ab"), message="ada")
[threading.Thread(target=work, args=(n,)).start() for n in range({PAIRS})]
print(flush=True)
"""
cluster, seats, leaves = Cluster([2, 2, 1]), ["east-1", "west-1", "north-1"], ["east-2", "west-2"]
ada, programs = cluster.client("ada"), [Http(cluster, "bob", leaf) for leaf in leaves]
all(cluster.status()[leaf]["group"] is None for leaf in leaves) or unset("those are no leaves")
cli("cluster", "upgrade", cluster.dir)
create_apart(ada, {f"{side}{n}": "old\n" for side in "ab" for n in range(PAIRS)})
change = programs[0].draft(
    grant={"key": Ed25519PrivateKey.generate().public_key().public_bytes_raw().hex(), "name": "helper"}
)
time.sleep(1)
cluster.kill(*seats)
for seat in seats:
    shutil.copytree(cluster.data(seat), f"{ROOT}/{seat}.snapshot")
cluster.start(*seats)
cluster.wait_ready() or unset("the seats did not start")
east = Http(cluster, "ada", "east-1")
token = east("operations", {"operations": east.draft(create=[{"path": "lost", "text": "text\n"}])})["token"]
all("error" not in program("list", after=token) for program in programs) or unset(
    "the leaves did not get the work"
)
cluster.kill(*seats)
for seat in seats:
    shutil.rmtree(cluster.data(seat))
    shutil.move(f"{ROOT}/{seat}.snapshot", cluster.data(seat))
cluster.start(*seats)
until(lambda: all(cluster.metrics(seat).get("alarms") for seat in seats), 30) or unset("no alarm came")
if not CONTROL:
    all("error" in program("operations", {"operations": change}) for program in programs) or unset(
        "a write was taken"
    )
cluster.admin("accept-loss", "--yes")[1].get("accepted") or unset("the loss was not accepted")
time.sleep(8)
for node, alarms in cluster.alarms().items():
    if "restart" in str(alarms):
        cluster.kill(node)
        cluster.start(node)
cluster.wait_ready() or unset("the cluster is not ready")
cluster.kill("north-1")

client = spawn(sys.executable, "-c", CLIENT, cluster.url(), cluster.key("ada"), stdout=subprocess.PIPE)
client.stdout.readline()
time.sleep(1)
client.kill()
time.sleep(20)
bob = cluster.client("bob", timeout=15)


def land(n):
    try:
        return (
            "held"
            if bob.land(*(bob.read(f"{side}{n}").write("bob\n") for side in "ab"), message="bob").held
            else "landed"
        )
    except ogv.Error as error:
        return error.code


with ThreadPoolExecutor(PAIRS) as pool:
    answers = list(pool.map(land, range(PAIRS)))
say(
    {
        leaf: f"{cluster.health(leaf)}, has acknowledged {int(cluster.metrics(leaf)['acknowledged_total'])}"
        for leaf in leaves
    }
)
verdict(
    set(answers) == {"landed"},
    f"changes sent 20 s after the client died: { {it: answers.count(it) for it in set(answers)} }",
)
