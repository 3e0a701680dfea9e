"""`ogv --json land` of a stale change is held. Just after it is saved so, the nodes stall for longer than the timeout.

Wrong: the command exits with 0 and prints `"held": false`, with nothing to say that the outcome is unknown.
Scripts are told to read `held`, so they go on as if the change were in the tree.
What is right: `held` is true, or null, or the command exits with 75.
"""

import json
import os
import signal
import subprocess
import time

import ogv
from clusterlab import *

cluster = Cluster("--round-trips", "600,600,600")
url = cluster.urls()["east"]
pids = [node["pid"] for node in cli("cluster", "up", cluster.dir)["nodes"]]
ada, _ = cluster.agent("ada", url), cluster.agent("bob", url)
for n, delay in enumerate([0.9, 0.75, 1.05]):
    ada.land(*[ogv.create(f"d{n}/f{k}", "one\n") for k in range(70)], message="start")
    copy = ROOT / f"copy{n}"
    cli("clone", url, copy, "--only", f"d{n}", "--key", ROOT / "bob.key")
    start = ada.land(ada.read(f"d{n}/f7").write("ada\n"), message="first").token
    for file in (copy / f"d{n}").iterdir():
        file.write_text("bob\n")
    land = subprocess.Popen(
        [OGV, "--json", "land", "-m", "stale", "--timeout", "6"], cwd=copy, stdout=subprocess.PIPE
    )
    while land.poll() is None and not ada.log(since=start):
        time.sleep(0.01)
    # The claim is saved. The client is kept waiting while its last step is answered, so that the stall comes just after.
    time.sleep(delay)
    land.send_signal(signal.SIGSTOP)
    time.sleep(1.2)
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        land.send_signal(signal.SIGCONT)
        time.sleep(8)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    said = json.loads(land.communicate(timeout=40)[0])
    assert ada.at(ada.latest()).read(f"d{n}/f0").text == "one\n"
    got = f"none of the change is in the tree; the land exited with {land.returncode}, and said {json.dumps(said)[:400]}"
    if land.returncode == 0 and said["held"] is False:
        verdict(False, got)
verdict(True, got)
