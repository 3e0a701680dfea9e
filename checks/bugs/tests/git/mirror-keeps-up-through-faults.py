# Input: twelve people land as fast as they can, some on two files at once, and tags are made. Meanwhile a mirror is killed again and again,
# half of the times while it writes a pack. Its node is killed, another comes back with an empty disk, and Git repacks the mirror.
# Right: Git finds no fault after any kill, and the branch only moves forward. Every commit that names a cut, and every tag, has that tree.
# Whoever has a line in a commit is its author or a co-author. The mirror's last run outlives a node, and leaves no litter.
import itertools
import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor

from clusterlab import *

cluster, rng, stop = Cluster(), random.Random(1), threading.Event()
os.environ["OGV_URL"] = URLS = ",".join(map(cluster.url, cluster.nodes))
people = {f"p{n}": ogv.connect(URLS, key=cluster.key(f"p{n}"), timeout=120) for n in range(12)}
admin, packs, tags = ogv.connect(timeout=120), ROOT / "m.git/objects/pack", []
admin.land(ogv.create("start", "\n"), message="Start")
cli("git", "export", "m.git")


def work(name, thread):
    for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        paths = [f"{name}/{thread}/{number}{end}" for end in ("ab" if number % 5 == 0 else "a")]
        people[name].land(*(ogv.create(path, f"{path}\n") for path in paths), message="Work")
        time.sleep(0.06)


def follow():
    return spawn(OGV, "git", "export", ROOT / "m.git", "--follow", "--tags", stdout=subprocess.DEVNULL)


def tip():
    return git("m.git", "rev-parse", "ogv")


def moves_on(old):
    until(lambda: tip() != old, 90) or verdict(False, "the branch stands still")


def must(*command):
    try:
        return git("m.git", *command)
    except subprocess.CalledProcessError as error:
        verdict(False, command, error.stderr)


def has_tree(revision, cut):
    paths = sorted(file.path for file in admin.at(cut).checkout())
    return sorted(must("ls-tree", "-r", "--name-only", revision).split()) == paths


pool = ThreadPoolExecutor(36)
jobs = [pool.submit(work, name, thread) for name in people for thread in range(3)]
for turn in range(8):
    old, mirror = tip(), follow()
    tags.append(f"v{turn}")
    cli("tag", tags[-1], "--timeout", 120)
    moves_on(old)
    if turn == 2:
        must("repack", "-adq")
    if turn == 4:
        cluster.kill("west-1")
        shutil.rmtree(cluster.data("west-1"))
        cluster.start("west-1")
    if turn % 2:
        until(lambda: any(packs.glob("tmp_ogv_*")), 90, 0.001) or unset("no pack is being written")
    time.sleep(rng.random() / (200 if turn % 2 else 2))
    mirror.kill(), mirror.wait()
    must("fsck", "--strict", "--no-dangling"), must("merge-base", "--is-ancestor", old, "ogv")
    if turn == 5:  # It falls behind.
        since = admin.latest()
        until(lambda: admin.latest() and len(admin.log(since=since, limit=1000)) >= 1000, 90, 0.5)

until(cluster.is_ready, 120) or unset("the empty node did not catch up")
old, mirror = tip(), follow()
moves_on(old)
cluster.kill("east-1")
moves_on(tip())
stop.set()
[job.result() for job in jobs]
admin.latest(), admin.land(ogv.create("end", "\n"), message="End")
until(lambda: must("ls-tree", "ogv", "end"), 90) or verdict(False, "the mirror did not catch up")

wrong, rushes = [tag for tag in tags if not has_tree(tag, tag)], 0
commits = must("log", "--format=%x00%H%nCo-authored-by: %an <%n%B", "--name-only", "ogv").split("\0")[1:]
for number, commit in enumerate(commits):
    named = set(re.findall(r"^Co-authored-by: (.*) <", commit, re.MULTILINE))
    wrong += [(commit[:8], it) for it in set(re.findall(r"^(p\d+)/", commit, re.MULTILINE)) - named]
    is_rush = "Ogv-Last-Op" in commit and len(named) > 2
    rushes += is_rush
    for cut in re.findall("Ogv-Token: (.*)", commit) if is_rush or number % 200 == 0 else []:
        wrong += [] if has_tree(commit[:40], cut) else [commit[:8]]
rushes or unset("the mirror was never behind")
lines = must("grep", "-F", "/", "ogv").splitlines()
wrong += [line for line in lines if len(set(line.split(":")[1:])) != 1]
must("fsck", "--strict", "--no-dangling")
litter = lambda: [it.name for it in packs.iterdir() if it.suffix == ".keep" or "tmp_ogv" in it.name]
until(lambda: not litter(), 10)
verdict(
    not wrong and not litter(),
    wrong,
    litter(),
    f"{len(lines)} files, {len(commits)} commits, {rushes} rushes",
)
