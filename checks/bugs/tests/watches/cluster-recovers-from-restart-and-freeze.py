# Runs alone: it measures a load.
"""Input: three regions under `ogv bench` with 2,500 clients, at about a third of the load that holds. One node of
west and one of north are killed and restarted. 15 s later one node of east is frozen for 8 s.
Wrong: east's watchers fail over to a restarted node, which has no notices from before its start. Each then lists
its conflicts exactly at the cut where its watch began, on every node. The rate falls, and the p99 rises for good.
Right: from 25 s after the thaw, the rate is that offered and the p99 is near that from before the faults.

With the argument `restart`: one region of three nodes, of which one is killed and restarted. The cause is the same.
With `python`, the watchers are those of the Python package.
It takes about 100 s, and wants four cores or more. NODES, RATE and CLIENTS in the environment set the size.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

OGV, ONE_REGION, PYTHON = os.environ["OGV"], "restart" in sys.argv[1:], "python" in sys.argv[1:]
cores = min(14, len(os.sched_getaffinity(0)))
count = int(os.environ.get("NODES") or (3 if ONE_REGION else 12 if cores >= 12 else 6))
SPIN = "import time\nend = time.monotonic() + 3\nwhile time.monotonic() < end: pass\nprint(time.process_time() / 3)"
# A host that takes time from its guest leaves fewer cores than it shows, and the load would be no third of what holds.
spinners = [subprocess.Popen([sys.executable, "-c", SPIN], stdout=subprocess.PIPE) for _ in os.sched_getaffinity(0)]
given = sum(float(it.communicate()[0]) for it in spinners)
rate = int(os.environ.get("RATE", 110 * min(cores, round(given))))
clients = os.environ.get("CLIENTS", max(64, rate * 314 // 1000) if PYTHON else 2500)
SECONDS, BEFORE, AFTER = 75, slice(2, 10), slice(58, 75)
root = tempfile.mkdtemp(prefix="collapse")
cluster, report, children = f"{root}/cluster", f"{root}/report.jsonl", []
env = {name: value for name, value in os.environ.items() if name not in ("OGV_URL", "OGV_KEY")}
env["OGV_HOME"] = f"{root}/home"
# The process also reads a little, as that is how it learns that a node is silent.
WATCHERS = """
import asyncio, itertools, ogv, sys
async def main(url, root):
    repo = await ogv.connect_async(url)
    async def hire(number):
        await repo.new_key(f"{root}/{number}.key", name=f"watcher{number}")
        return await repo.with_key(f"{root}/{number}.key")
    async def watch(agent):
        async for _ in agent.watch(mine=True):
            pass
    agents = [it for at in range(0, 1250, 125) for it in await asyncio.gather(*map(hire, range(at, at + 125)))]
    watching = asyncio.gather(*map(watch, agents))
    paths = [entry.path for entry in await repo.ls("bench")][::100]
    print("ready", flush=True)
    for path in itertools.islice(itertools.cycle(paths), 6000):
        await asyncio.gather(repo.read(path), asyncio.sleep(0.02), return_exceptions=True)
asyncio.run(main(*sys.argv[1:]))
"""


def give_up(why):
    print("could not set the scene:", why)
    sys.exit(2)


def ogv(*args, **more):
    done = subprocess.run([OGV, "--json", *args], env=env | more, capture_output=True, text=True)
    if done.returncode != 0:
        give_up(done.stdout[-500:] + done.stderr[-500:])
    return json.loads(done.stdout or "null")


def up(*options):
    nodes = ogv("cluster", "up", cluster, "--timeout", "60", *options, TOKIO_WORKER_THREADS="2")["nodes"]
    return {node["name"]: node for node in nodes}


def at(second):
    time.sleep(max(0, start + second - time.time()))


def figures(steps):
    p99s = sorted(step["p99_ms"] or 1e6 for step in steps)
    return sum(step["landed_per_s"] for step in steps) / len(steps), p99s[len(p99s) // 2]


try:
    nodes = up(
        "--nodes", str(count), *(("--regions", "1") if ONE_REGION else ("--round-trips", "60,100,150"))
    )
    env["OGV_URL"] = ",".join(node["url"] for node in nodes.values())
    load = ["bench", f"--rate={rate}", f"--clients={clients}", f"--files={rate * 64}", f"--seconds={SECONDS}"]
    ogv(*load, "--setup-only")
    if PYTHON:
        command = [sys.executable, "-c", WATCHERS, nodes["east-1"]["url"], root]
        children.append(subprocess.Popen(command, env=env, stdout=subprocess.PIPE))
        if not children[0].stdout.readline():
            give_up("the Python watchers did not start")
    start = int(time.time()) + 6
    command = [OGV, *load, "--no-digests", f"--start-at={start}", f"--report={report}"]
    children.append(subprocess.Popen(command, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    at(25 if ONE_REGION else 10)
    for name in ["east-2"] if ONE_REGION else ["west-2", "north-1"]:
        os.kill(nodes[name]["pid"], signal.SIGKILL)
        time.sleep(2)
        nodes = up()
    if not ONE_REGION:
        at(25)
        os.kill(nodes["east-1"]["pid"], signal.SIGSTOP)
        time.sleep(8)
        os.kill(nodes["east-1"]["pid"], signal.SIGCONT)
    at(SECONDS + 1.5)
    result = ogv("bench", "--merge", report)
finally:
    for child in children:
        child.kill()
        child.wait()
    subprocess.run([OGV, "cluster", "down", cluster], env=env, capture_output=True)
    shutil.rmtree(root)

steps = result["timeline"][:SECONDS]
if len(steps) < SECONDS - 1:
    give_up(f"the report has {len(steps)} seconds")
for second in range(0, len(steps), 5):
    print(f"{second:3} s: %5.0f a second, p99 %6.0f ms" % figures(steps[second : second + 5]))
(rate_before, p99_before), (rate_after, p99_after) = figures(steps[BEFORE]), figures(steps[AFTER])
if rate_before < 0.9 * rate or p99_before > 1500:
    give_up(f"{rate} a second did not hold before the faults; set a lower RATE")
is_right = rate_after >= 0.95 * rate and p99_after <= 2 * p99_before + 200 and not result["wrong"]
print(
    f"{'right' if is_right else 'WRONG'}: {count} nodes, {rate} offered. Before the faults {rate_before:.0f} a second,"
    f" p99 {p99_before:.0f} ms; long after them {rate_after:.0f} a second, p99 {p99_after:.0f} ms"
)
sys.exit(not is_right)
