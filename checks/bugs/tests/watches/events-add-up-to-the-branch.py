"""Branches are started, changed, reviewed, tested, made stuck, merged and closed at random, while their watchers and the node of those are killed.
Right: each watcher, going on after its last token, has heard every operation at most once, and its events add up to `ogv branch NAME`."""

import random

from desk import *

chance, NAMES = random.Random(7), ("ann/a", "ann/b", "other")
up(3, 3)
ada = ogv.connect(up.nodes[1]["url"])
ann, bob = (agent(ada, name, up.nodes[1]["url"]) for name in ("ann", "bob"))
create(ada, {name: numbers(9) for name in NAMES})


class Watcher:
    def __init__(self, *options):
        self.options, self.token, self.events = options, ada.token, []
        self.path = ROOT / f"heard{len(CHILDREN)}"
        self.start()

    def command(self):
        return "watch", "--json", *self.options, "--after", self.token, "--key", ROOT / "ann.key"

    def start(self):
        self.process = spawn(OGV, *self.command(), stdout=self.path.open("w"))

    def take(self, text):
        for update in map(json.loads, text.split("\n")[:-1]):
            self.events += update["branches"]
            self.token = update["token"]

    def kill(self):
        self.process.poll() is None or verdict(False, "a watcher has ended", self.options)
        self.process.kill(), self.process.wait()
        self.take(self.path.read_text())

    def catch_up(self):
        """What it has heard so far of each branch, in the shape of `shown`."""
        self.kill()
        self.take(printed(*self.command(), "--timeout", 2).decode())
        self.start()
        sums = {}
        for it in self.events:
            now = sums.get(it["name"])
            match it["event"]:
                case "opened":
                    sums[it["name"]] = ["open", it["state"], set(), set(), False]
                case "changed":
                    now[1], now[3] = it["state"], set()
                case "approved" | "rejected":
                    now[2].add((it["op"], it["author"], it["event"] == "approved"))
                case "passed" | "failed":
                    now[3].add((it["op"], it["test"], it["event"] == "passed"))
                case "stuck" | "unstuck":
                    now[4] = it["event"] == "stuck"
                case "merged":
                    sums[it["name"]] = ["merged", it["op"]]
                case "closed":
                    sums[it["name"]] = ["closed", None]
        return sums


def shown(name, tells_stuck):
    it = cli("branch", name, env={"OGV_URL": up.nodes[1]["url"]})
    if it["status"] != "open":
        return [it["status"], it["merged_as"]]
    reviews = {(each["op"], each["author"], each["approves"]) for each in it["reviews"]}
    tests = {(each["op"], each["name"], each["passed"]) for each in it["tests"]}
    return ["open", it["state"], reviews, tests, tells_stuck and any(each["conflict"] for each in it["files"])]


def rewrite(repo, path, text):
    repo.latest()
    file = repo.read(path)
    repo.land(file.write(text + "\n" + file.text.split("\n", 1)[1]), message="Work")


def step(name, number):
    author = bob if name == "other" else ann
    author.latest(), ada.latest()
    if name not in started or (it := author.branch(name)).status != "open":
        started.add(name), author.start_branch(name)
        return rewrite(author.on(name), name, f"work {number}")
    deed = chance.choice(["work", "approve", "reject", "test", "test", "main", "main", "end", "end"])
    if deed == "end":
        return ada.close_branch(name) if it.needs or number % 3 == 0 else author.submit(name)
    if deed == "main" and it.needs:
        return author.on(name).decide(author.on(name).conflict(it.files[0].conflict), content=f"both {number}\n" + numbers(8))
    if deed in ("work", "main"):
        return rewrite(author.on(name) if deed == "work" else ada, name, f"{deed} {number}")
    if deed == "test" and not it.needs:
        return ada.record_test(it, "unit", passed=chance.random() < 0.5)
    if not it.needs:
        return ada.approve(it) if deed == "approve" else ada.reject(it, message="No")


watchers = {
    Watcher("--branch", "ann/a"): NAMES[:1],
    Watcher("--branches"): NAMES,
    Watcher("--branches", "--prefix", "ann/b"): NAMES[1:2],
    Watcher("--branches", "--mine"): NAMES[:2],
}
started = set()
for number in range(1, 91):
    step(chance.choice(NAMES + NAMES[:1]), number)
    time.sleep(chance.choice([0, 0, 0.5]))
    if chance.random() < 0.3:
        watcher = chance.choice(list(watchers))
        watcher.kill(), watcher.start()
    if number % 30 == 10:
        kill_nodes(up.nodes[0])
    if number % 30 == 20:
        up.nodes = cluster_up("c")
    if number % 30 in (0, 8, 25):
        heard = ThreadPoolExecutor(4).map(Watcher.catch_up, watchers)
        for sums, (watcher, names) in zip(heard, watchers.items()):
            truth = {name: shown(name, "--branch" in watcher.options) for name in started & set(names)}
            ops = [it["op"] for it in watcher.events if it["op"]]
            if sums != truth or len(ops) != len(set(ops)):
                verdict(False, number, watcher.options, sums, truth, watcher.events[-8:])
kinds = {it["event"] for watcher in watchers for it in watcher.events}
need(kinds >= {"opened", "changed", "approved", "rejected", "passed", "failed", "merged", "closed", "stuck"}, kinds)
verdict(True, kinds)
