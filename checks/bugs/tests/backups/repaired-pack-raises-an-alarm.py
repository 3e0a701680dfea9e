# Known issue: A damaged pack that is repaired raises no alarm. Watch the log for it. [broken promise]
# Input: 16 bytes of a saved pack are overwritten on one of three nodes, which is then restarted, so that its scrub finds them.
# Happens: the pack is repaired, and a warning is logged. `cluster status` shows no alarm, and no rule in alerts.yml looks at repairs.
# Right: operating.md: for "Stored packs are damaged" you see "An alarm", so that you can change a disk that does it again. CONTROL=1 damages nothing.
from scene import *

ann = agent("ann", up()["east"])
for n in range(200):
    ann.land(ogv.create(f"f{n}", os.urandom(500).hex()), message="Fill")
time.sleep(4)
send(signal.SIGKILL, "west-1")
used = lambda file: len(file.read_bytes().rstrip(b"\0"))
log = max(Path(NODES[1]["dir"]).glob("packs/*.log"), key=used)
with open(log, "r+b") as file:
    file.seek(used(log) // 2)
    file.write(b"" if CONTROL else b"X" * 16)
time.sleep(0.5)
up()
alarms = set()
for _ in range(60):
    nodes = cli("cluster", "status", CLUSTER)["nodes"]
    alarms.update(alarm for node in nodes for alarm in node["alarms"])
    time.sleep(0.1)
repairs = nodes[1]["metrics"]["store_repairs_total"]
assert bool(repairs) != CONTROL
verdict(bool(alarms) == bool(repairs), {"repairs": repairs, "alarms": sorted(alarms)})
