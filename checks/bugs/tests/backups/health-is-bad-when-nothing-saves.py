# Input: three nodes with global placement lose their links to each other for 30 s. Clients and the monitor still reach each node.
# Without the fix: no write can be saved anywhere, yet every /healthz answers 200, with serving 1, recovering 0, alarms 0 and lag 0. No rule of deploy/alerts.yml can fire.
# Right: a node whose group has had no majority for that long is not healthy, or raises an alarm.
import urllib.error
import urllib.request

from clusterlab import *

c = Cluster()
c.import_files({"a": "old\n"})
copy = c.clone("ada")
for region in () if CONTROL else ("east", "west"):
    cli("cluster", "cut", c.dir, region)
time.sleep(3 if CONTROL else 30)
put(f"{copy}/a", "new\n")
landed = run("land", "-m", "edit", "--timeout", "8", cwd=copy)[0] == 0


def looks_well(node):
    try:
        urllib.request.urlopen(f"http://{node['monitor']}/healthz", timeout=5)
    except urllib.error.HTTPError:
        return False
    text = urllib.request.urlopen(f"http://{node['monitor']}/metrics", timeout=5).read().decode()
    figure = {line.split()[0]: float(line.split()[1]) for line in text.splitlines() if line[0] != "#"}
    return [figure[f"ogv_{name}"] for name in ("serving", "recovering", "alarms", "lag_packs")] == [
        1,
        0,
        0,
        0,
    ]


well = [name for name, node in c.nodes.items() if looks_well(node)]
verdict(landed or len(well) < 3, f"a land succeeds: {landed}; healthy nodes: {well}")
