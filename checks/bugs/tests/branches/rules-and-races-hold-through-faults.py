"""Six authors play short scenes on branches, while nodes are killed, paused and cut off. Each line is written once.
They submit what lacks a review or a test, write to protected paths, submit twice at once, and edit during a merge.
Right: main gets just the approved lines, once and with their writers. No acknowledged work leaves its branch otherwise,
and each node repeats every read of a branch. CONTROL=1: nothing is protected, which this must notice."""

# Runs alone: it keeps six nodes and twelve clients busy.

import itertools
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from clusterlab import *

SEED, PLACEMENT = os.environ.get("SEED", "0"), os.environ.get("PLACEMENT", "global")
c = Cluster("--nodes", "6", "--regions", "3", "--placement", PLACEMENT).as_default()
NODES = list(c.nodes)
repo = c.fill({f"{top}/a{n}": "start\n" for top in ("src", "tested", "free") for n in range(6)})
c.key("ci"), c.key("confined", "--branches-only")
if not CONTROL:
    repo.observe(cli("protect", "src")["token"])
    repo.observe(cli("protect", "tested", "--test", "unit", "--tester", "ci")["token"])
until_healed(repo)
pool, wrong, played = ThreadPoolExecutor(20), [], Counter()
in_main, on_branch, reads = [], [], []


def again(call):
    while True:
        try:
            return call()
        except ogv.Error as error:
            if not error.retryable:
                raise
            time.sleep(0.2)


def refusal(call):
    """The code with which it is refused for good, if it is."""
    try:
        again(call)
    except ogv.Error as error:
        return error.code


def send(client, *edits):
    change = again(lambda: client.sign(*edits, message="Write"))
    return again(lambda: client.send(change))


class Author:
    """It has a file in each directory, and its partners use nodes of other regions."""

    def __init__(self, number):
        self.who = f"a{number}"
        self.me, self.twin, self.ada, self.bob, self.ci, self.confined = (
            c.client(name, NODES[(number + step) % 6])
            for name, step in zip([self.who, self.who, "ada", "bob", "ci", "confined"], [0, 2, 4, 2, 4, 0])
        )

    def edits(self, client, top):
        """A new line in two files."""
        self.line, self.path = f"{self.name}-{next(self.count)}", f"{top}/{self.who}"
        file = again(lambda: client.read(self.path))
        return file.append(f"{self.line}\n"), ogv.create(f"{top}/{self.line}", f"{self.line}\n")

    def write(self, top="src", start=True):
        start and again(lambda: self.me.start_branch(self.name))
        work = self.me.on(self.name)
        landed = send(work, *self.edits(work, top))
        text = again(lambda: work.at(landed.token).read(self.path)).text
        self.require(text.endswith(f"{self.line}\n"), "its author does not see it")
        reads.append((self.name, landed.token, self.path, text))
        return self.name, self.path, self.line

    def say(self, client, act, **more):
        client.observe(self.me.token)
        seen = again(lambda: client.branch(self.name))
        again(lambda: getattr(client, act)(seen, **more))
        self.me.observe(client.token)

    def require(self, right, what):
        right or wrong.append(f"{self.name}: {what}")

    def submit(self, client):
        return refusal(lambda: client.submit(self.name))

    def stays_out(self, *works):
        self.require(self.submit(self.me) == "forbidden", "its merge is not forbidden")
        on_branch.extend(works)

    def unreviewed(self):
        self.stays_out(self.write())

    def own_approval(self):
        work = self.write()
        refusal(lambda: self.say(self.twin, "approve"))
        self.stays_out(work)

    def lapsed(self):
        work = self.write()
        self.say(self.ada, "approve")
        self.stays_out(work, self.write(start=False))

    def rejected(self):
        work = self.write()
        self.say(self.bob, "reject", message="No"), self.say(self.ada, "approve")
        self.stays_out(work)

    def pass_taken_back(self):
        work = self.write("tested")
        self.say(self.ada, "approve")
        for client, passed in (self.ci, True), (self.ci, False), (self.bob, True):
            self.say(client, "record_test", name="unit", passed=passed)
        self.stays_out(work)

    def straight(self):
        for client, top in (self.me, "src"), (self.confined, "free"):
            edits = self.edits(client, top)
            for some in edits[:1], edits[1:], edits:
                self.require(refusal(lambda: send(client, *some)) == "forbidden", f"{top} is written")

    def closed(self):
        self.write("free")
        self.say(self.me, "close_branch")
        self.require(refusal(lambda: self.me.on(self.name).read(self.path)), "it is still read")
        self.require(self.submit(self.me), "it is still merged")

    def twice(self):
        in_main.append(self.write())
        self.say(self.ada, "approve"), self.twin.observe(self.me.token)
        self.require(None in list(pool.map(self.submit, [self.me, self.twin])), "both are refused")
        self.me.observe(self.twin.token)

    def raced(self):
        first = self.write()
        self.say(self.ada, "approve"), self.twin.observe(self.me.token)
        work = self.twin.on(self.name)
        edits = self.edits(work, "src")
        merging = pool.submit(self.submit, self.me)
        time.sleep(self.dice.random() * 0.03)
        is_late, is_refused = refusal(lambda: send(work, *edits)), merging.result()
        self.require(not (is_late and is_refused), "both are refused")
        (on_branch if is_refused else in_main).append(first)
        is_late or on_branch.append((self.name, self.path, self.line))
        played["both won a race"] += not is_late and not is_refused

    def undone(self):
        self.write("free")
        merge = again(lambda: self.me.submit(self.name))
        self.require(self.line in again(lambda: self.me.read(self.path)).text, "it is not merged")
        again(lambda: self.me.undo(merge.op))

    def play(self):
        self.dice, self.count = random.Random(SEED + self.who), itertools.count()
        scenes = "unreviewed own_approval lapsed rejected pass_taken_back straight closed twice raced raced undone"
        for turn, scene in enumerate(itertools.cycle(self.dice.sample(scenes.split(), 11))):
            if turn >= 11 and faulting.done():
                return
            self.name = f"{self.who}-{turn}-{scene}"
            getattr(self, scene)()
            played[scene] += 1
            time.sleep(0.2)


def faults():
    dice = random.Random(SEED)
    for fault in dice.sample(["kill", "pause", "cut"] * 2 + ["kill all"], 7):
        time.sleep(3)
        nodes = NODES if fault == "kill all" else [dice.choice(NODES)]
        print(fault, *nodes, f"after {played.total()} scenes", flush=True)
        if fault == "pause":
            c.signal(signal.SIGSTOP, *nodes), time.sleep(3), c.signal(signal.SIGCONT, *nodes)
        elif fault == "cut":
            c.admin("cut", nodes[0].split("-")[0]), time.sleep(8), c.admin("heal")
        else:
            c.kill(*nodes), time.sleep(2), c.start(*nodes)


authors = [Author(number) for number in range(6)]
faulting = pool.submit(faults)
playing = [pool.submit(author.play) for author in authors]
faulting.result()
until(lambda: all(it.done() for it in playing), 150)
if stuck := [it.done() and repr(it.exception()) for it in playing if not it.done() or it.exception()]:
    verdict(False, "did not finish:", stuck, wrong)
becomes_ready(c.dir, 60) or unset("the nodes did not come back")
until_healed(repo)

lines = Counter((path, it.text.strip(), it.author) for path in tree(repo) for it in repo.blame(path))
meant = Counter((it, line, line[:2]) for _, path, line in in_main for it in (path, f"src/{line}"))
wrong += [("not meant for main", it) for it in lines - meant if it[1] != "start"]
wrong += [("not in main", it) for it in meant - lines]
for name, path, line in on_branch:
    if repo.branch(name).status != "open":
        wrong.append(("its branch has ended", line))
        continue
    work = repo.on(name)
    texts = [work.read(it).text for it in (path, f"{Path(path).parent}/{line}")]
    held = [each for it in work.conflicts() for each in it.contenders if not each.in_tree]
    is_held = any(line in (side.text or "").split() for each in held for side in each.sides)
    if [text.split().count(line) for text in texts] != [1 - is_held, 1]:  # Main may have appended there since.
        wrong.append(("not once on its branch, or in a conflict there", line, is_held, texts))


def reread(node):
    client = c.client("founder", node)
    return [(node, it) for it in reads if client.on(it[0]).at(it[1]).read(it[2]).text != it[3]]


wrong += itertools.chain(*pool.map(reread, NODES))
wrong += ["verify"] * bool(run("verify", "--every-region")[0])
verdict(not wrong, f"{len(wrong)} wrong", dict(played), wrong)
