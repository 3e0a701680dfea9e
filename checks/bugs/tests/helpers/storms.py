"""A steady `ogv bench` on four cores. Its 3,000 clients watch their own edits, and most edit one busy file every 8 s.

Beside it, an agent in each region has an edit held twice a second, and notes what its own watch tells it.
"""

import collections
import itertools
import re
import urllib.request

from clusterlab import *

RATE, GRACE, LOOK, PATIENCE = 450, int(os.environ.get("GRACE", 45)), 15, 10
CORES = sorted(os.sched_getaffinity(0))[:4]


def small_cluster(*options):
    os.sched_setaffinity(0, CORES[:-1])
    os.environ["TOKIO_WORKER_THREADS"] = "2"
    return Cluster(*options, "--round-trips", "60,100,150")


def calls(c):
    """By kind and outcome, over all nodes. The outcome `cpu` is seconds."""
    found = collections.Counter()
    for node in c.nodes:
        address = re.findall(r'"monitor":"([^"]+)"', get(f"{c.dir}/nodes/{node}/node.log"))[-1]
        text = urllib.request.urlopen(f"http://{address}/metrics", timeout=30).read().decode()
        for kind, outcome, count in re.findall(r'ogv_calls_total{kind="(\w+)",outcome="(\w+)"} (\S+)', text):
            found[kind, outcome] += int(float(count))
        for kind, seconds in re.findall(r'ogv_call_cpu_seconds_total{kind="(\w+)"} (\S+)', text):
            found[kind, "cpu"] += float(seconds)
        found["replays", "made"] += int(float(re.findall(r"\nogv_watch_gaps_left_total\S* (\S+)", text)[-1]))
    return found


def of(counts, kind):
    return {outcome: count for (each, outcome), count in counts.items() if each == kind and outcome != "cpu"}


class Witness:
    def __init__(self, c, region):
        self.repo, self.region = c.agent(f"witness-{region}", c.urls()[region]), region
        self.held, self.heard, self.is_over = {}, collections.defaultdict(list), False
        paths = [f"witness/{region}/{n}" for n in range(16)]
        self.repo.land(*[ogv.create(path, "old\n") for path in paths], message="Start")
        self.stale = self.repo.read_many(paths)
        self.repo.land(*[file.write("new\n") for file in self.stale], message="Move on")
        self.updates = self.repo.watch(mine=True)
        for job in self.listen, self.edit:
            threading.Thread(target=job, daemon=True).start()

    def listen(self):
        for update in self.updates:
            for notice in update.notices:
                notice.happened == "held" and self.heard[notice.op].append(time.time())

    def edit(self):
        while not self.is_over:
            with contextlib.suppress(ogv.Error):
                file = self.stale[len(self.held) % len(self.stale)]
                landed = self.repo.land(file.write(f"{time.time()}\n"), message="Too late")
                if landed.held:
                    self.held[landed.op] = time.time()
            time.sleep(0.5)


class Storm:
    def __init__(self, c, trigger):
        """Returns at the second `trigger` of the load."""
        self.c, self.trigger, self.report = c, trigger, ROOT / "report"
        os.environ["OGV_URL"] = ",".join(c.urls().values())
        load = ["bench", f"--rate={RATE}", "--clients=3000", "--files=10000", "--hot-agents=2500", "--hot-rate=300"]
        cli(*load, "--setup-only")
        self.witnesses = [Witness(c, region) for region in c.urls()]
        self.start = int(time.time()) + 6
        options = "--seconds=295", "--no-digests", f"--start-at={self.start}", f"--report={self.report}"
        spawn("taskset", "-c", CORES[-1], OGV, *load, *options, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.at(trigger)

    def at(self, second):
        time.sleep(max(0, self.start + second - time.time()))

    def judge(self):
        """Call it once the trigger has ended."""
        ended = int(time.time() - self.start) + 1
        counts = [self.at(second) or calls(self.c) for second in range(ended, ended + GRACE + LOOK + 1, LOOK)]
        for n, step in enumerate(after - before for before, after in itertools.pairwise(counts)):
            print(f"{LOOK * n:3} s after:", *(f"{it} {of(step, it)}" for it in ("catch_up", "replays")))
        for it in self.witnesses:
            it.is_over = True
        held = [(it.heard[op], when) for it in self.witnesses for op, when in list(it.held.items())]
        time.sleep(2)
        until(lambda: all(heard for heard, _ in held), PATIENCE)
        steps = run("bench", "--merge", self.report)[1]["timeline"]

        def figures(first):
            """What landed in a second, and the middle one of the seconds' p99s."""
            some = steps[first : first + LOOK]
            p99s = sorted(it["p99_ms"] or 1e6 for it in some)
            return sum(it["landed_per_s"] for it in some) / LOOK, p99s[len(some) // 2]

        before, after = figures(self.trigger - LOOK), figures(ended + GRACE)
        before[0] > 0.85 * RATE or unset(f"only {before[0]:.0f} of {RATE} a second landed before the trigger")
        asked, replays = of(counts[-1] - counts[-2], "catch_up"), counts[-1]["replays", "made"]
        lost, twice = sum(not heard for heard, _ in held), sum(len(heard) > 1 for heard, _ in held)
        late = sum(heard[0] > when + PATIENCE for heard, when in held if heard and when > self.start + ended + GRACE)
        verdict(
            after[0] > 0.85 * before[0] and sum(asked.values()) < 50 and not (replays or lost or twice or late),
            "{:.0f} landed a second before, with a p99 of {:.0f} ms.".format(*before),
            f"From {GRACE} s after the trigger's end, %.0f with %.0f ms," % after,
            f"and in {LOOK} s watchers made these calls to catch up: {asked}. The nodes made {replays} replays.",
            f"Of {len(held)} held edits, {lost} were never told, {twice} twice, and {late} of the last ones late.",
        )
