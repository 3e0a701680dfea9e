"""20 agents and two working copies change three modules of Python's library through branches, review and two queues,
while nodes are killed, paused and cut off. Changes collide, and some break the project's test, alone or only together.
Right: the test passes at every merge, each good branch is merged once and whole, and blame names each writer.
A hotfix is then picked, tagged and cloned, and a backup restores with its branches, reviews and rules.
CONTROL=1: the queues run no test, which this must notice."""

# Runs alone: it keeps six nodes and over twenty clients busy.

import itertools
import random
import re
import sysconfig
from concurrent.futures import ThreadPoolExecutor

from clusterlab import *

SEED, PLACEMENT = os.environ.get("SEED", "0"), os.environ.get("PLACEMENT", "global")
MODULES, ROUNDS = ["src/textwrap.py", "src/shlex.py", "src/fnmatch.py"], 3
CHECK = """import sys; sys.path.insert(0, "src")
import fnmatch, os, shlex, textwrap
assert textwrap.wrap("a b", 1) == shlex.split("a b") == fnmatch.filter("ab", "?")
ports = [open(f"src/ports/{name}").read() for name in os.listdir("src/ports")]
assert len(set(ports)) == len(ports), "two services have one port"
"""
c = Cluster("--nodes", "6", "--regions", "3", "--placement", PLACEMENT)
os.environ["OGV_URL"] = ",".join(map(c.url, c.nodes))
library = Path(sysconfig.get_path("stdlib"))
files = {path: (library / Path(path).name).read_text() for path in MODULES}
repo = c.fill(files | {"src/check.py": CHECK, "src/ports/first": "first\n"})
repo.tag("v1")
writers = [f"a{n}" for n in range(20)] + ["w0", "w1"]
for name in writers:
    c.key(name, "--agent", "--branches-only")
c.key("ci", "--agent")
reviewer = c.client("reviewer", "north-1")
cli("protect", "src", "--test", "unit", "--tester", "ci")
TEST = [sys.executable, "-BS", "src/check.py"]
QUEUE = [OGV, "--key", ROOT / "ci.key", "queue", "src", "--as", "unit", "--jobs", "3", "--"]
start_queue = lambda: spawn(
    *QUEUE,
    *(["true"] if CONTROL else TEST),
    stdout=subprocess.DEVNULL,
    env=os.environ | {"TMPDIR": str(ROOT)},
)
queues, ends, decided = [start_queue(), start_queue()], {}, []


def faults():
    dice = random.Random(SEED)
    for fault in ["kill", "pause", "cut", "queue"] * 2:
        node = dice.choice(list(c.nodes))
        time.sleep(2)
        print(fault, node, f"after {len(ends)} branches", flush=True)
        if fault == "kill":
            c.kill(node), time.sleep(2), c.start(node)
        elif fault == "pause":
            c.signal(signal.SIGSTOP, node), time.sleep(3), c.signal(signal.SIGCONT, node)
        elif fault == "cut":
            c.admin("cut", node.split("-")[0]), time.sleep(4), c.admin("heal")
        else:
            queues.pop(0).kill(), queues.append(start_queue())


def again(call):
    while True:
        try:
            return call()
        except ogv.Error as error:
            if not error.retryable:
                raise
            time.sleep(0.2)


def command(who, *args):
    while (done := run(*args, who=who, cwd=ROOT / who))[0] == 75:
        time.sleep(0.2)
    assert not done[0], (who, args, done)
    return done[1]


def changed(text, line, dice):
    """With a line above one of its functions or classes."""
    place = dice.choice(list(re.finditer("^(def|class) ", text, re.MULTILINE))).start()
    return text[:place] + line + text[place:]


def see_through(me, name):
    """Decides its conflicts and has it approved, until the queue has merged it or found it at fault."""
    while (seen := again(lambda: me.latest() and me.branch(name))).status == "open":
        needs = {need.kind for need in seen.needs}
        if "failed_test" in needs:
            return "failed"
        try:
            if "conflict" in needs:
                for conflict in me.on(name).conflicts():
                    decided.append(me.on(name).decide(conflict, keep_all=True))
            elif "approval" in needs:
                reviewer.observe(seen.token), reviewer.approve(seen)
        except ogv.Error as error:  # Main may have moved.
            print(name, error, flush=True)
        time.sleep(0.3)
    return seen.status


def write(who):
    dice, number = random.Random(SEED + who), writers.index(who)
    me = again(lambda: c.client(who, list(c.nodes)[number % 6]))
    for turn in itertools.takewhile(lambda turn: turn < ROUNDS or not faulting.done(), itertools.count()):
        name, path = f"{who}-{turn}", dice.choice(MODULES)
        kind = "good" if turn != 1 or number >= 9 else "broken" if number < 3 else "twin"
        line = f"{'1 +' * (kind == 'broken')}# by {name}\n"
        port = f"{number % 3 if kind == 'twin' else name}\n"
        if who.startswith("w"):
            put(f"{who}/{path}", changed((ROOT / who / path).read_text(), line, dice))
            put(f"{who}/src/ports/{name}", port)
            command(who, "land", "-m", name, "--branch", name, "src")
            me.observe((ROOT / who / ".ogv/token").read_text().strip())
        else:
            again(lambda: me.start_branch(name))
            work = me.on(name)
            file = again(lambda: work.read(path))
            edits = file.write(changed(file.text, line, dice)), ogv.create(f"src/ports/{name}", port)
            change = again(lambda: work.sign(*edits, message=name))
            again(lambda: work.send(change))
        ends[name] = kind, see_through(me, name)
        if who.startswith("w"):
            command(who, "switch", "main")
            assert (ROOT / who / "notes").read_text() == who


for who in "w0", "w1":
    cli("clone", os.environ["OGV_URL"], who, who=who), put(f"{who}/notes", who)
pool = ThreadPoolExecutor(len(writers) + 1)
faulting, writing = pool.submit(faults), [pool.submit(write, who) for who in writers]
until(lambda: all(it.done() for it in writing), 150)
faulting.result()
if stuck := {
    who: it.done() and it.exception() for who, it in zip(writers, writing) if not it.done() or it.exception()
}:
    verdict(
        False, "did not finish:", stuck, [(it.name, repo.branch(it.name).needs) for it in repo.branches()]
    )
for queue in queues:
    queue.kill()
becomes_ready(c.dir, 60) or unset("the nodes did not come back")
until_healed(repo)

wrong = [name for name, end in ends.items() if end in [("good", "failed"), ("broken", "merged")]]
merged = sorted(name for name, (_, end) in ends.items() if end == "merged")
wrong += ["not one of each two twins"] * (list(ends.values()).count(("twin", "merged")) != 3)
lines = [
    (line.text.split()[-1], line.author)
    for path in MODULES
    for line in repo.blame(path)
    if re.search(r"# by \w+-\d", line.text)
]
wrong += [line for line in lines if line[0].split("-")[0] != line[1]]
ports = sorted(Path(it.path).name for it in repo.ls("src/ports") if it.path != "src/ports/first")
wrong += [("lines or files differ", lines, ports)] * (
    not sorted(name for name, _ in lines) == ports == merged
)
merges = {repo.branch(name).merged_as for name in merged}
for merge in merges:
    found = {file.path: file.text for file in repo.at(merge).checkout()}
    for path, text in found.items():
        put(f"at/{merge}/{path}", text)
    named = sorted(re.findall(r"# by (\w+-\d+)", "".join(found.values())))
    wrong += [f"half of a branch at {merge}"] * (named != sorted(Path(it).name for it in found if "-" in it))
    wrong += [f"fails at {merge}"] * bool(subprocess.run(TEST, cwd=ROOT / "at" / merge).returncode)

repo.start_branch("fix")
fix = repo.on("fix").land(repo.on("fix").read("src/check.py").append("# fixed\n"), message="Fix")
reviewer.observe(fix.token), reviewer.approve("fix")
cli("branch", "release/1", "--from", "v1"), cli("pick", fix.op, "--branch", "release/1")
cli("tag", "v1.1", "--branch", "release/1"), cli("clone", c.url(), "build", "--at", "v1.1")
release = files | {"src/check.py": CHECK + "# fixed\n"}
wrong += [
    f"the release's {path}" for path, text in release.items() if (ROOT / "build" / path).read_text() != text
]


def account(repo):
    branches = [repo.branch(name) for name in [*ends, "fix", "release/1"] if repo.latest()]
    told = [(it.status, it.state, it.merged_as, it.reviews, it.tests, it.needs, it.files) for it in branches]
    return told, repo.rules(), tree(repo), repo.at("v1.1").blame("src/check.py"), tree(repo.on("release/1"))


before = account(repo)
wrong += ["verify"] * bool(run("verify", "--every-region")[0])
cli("bundle", "export", ROOT / "backup"), c.admin("down")
restored = Cluster(*ONE, "--restore", ROOT / "backup", name="restored")
wrong += [("restored", new) for old, new in zip(before, account(restored.client("founder"))) if old != new]
wrong += ["verify, once restored"] * bool(run("verify", "--url", restored.url())[0])
last = cli("--url", restored.url(), *QUEUE[1:-1], "--once", "--", *TEST)
wrong += [last] * ([it["name"] for it in last["merged"]] != ["fix"])
verdict(
    not wrong and decided,
    wrong,
    f"{len(merged)} of {len(ends)} in {len(merges)} merges, {len(decided)} decisions",
)
