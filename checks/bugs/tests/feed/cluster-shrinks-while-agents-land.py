"""Nine nodes in three groups shrink to three, while agents of every region land edits and whole changes. The first dissolve is
killed again and again, and a seat is down during the second. Their disks are wiped, and then those of the nodes that stay, in turn.
Right: every landing is kept, no call fails, `verify` passes, a token from before still reads, and a chain of backups
that spans it all replays to the cluster's digests."""

from clusterlab import *

c = Cluster(*PATIENT, "--nodes", "9")
seats = {group: [name for name, it in c.status().items() if it["group"] == group] for group in range(3)}
os.environ["OGV_URL"] = ",".join(c.url(name) for name in seats[2])
agents = {name: c.client(name, name, timeout=60) for name in c.nodes}
landed, failures, over = {name: [] for name in agents}, [], threading.Event()


def work(name):
    while not over.wait(0.05):
        paths = [f"{name}/{len(landed[name])}-{n}" for n in range(1 + len(landed[name]) % 2)]
        try:
            agents[name].land(*(ogv.create(path, path) for path in paths), message="Add")
        except ogv.Error as error:
            return failures.append((name, error))
        landed[name].append(paths)


def more_work():
    before = {name: len(paths) for name, paths in landed.items()}
    until(lambda: failures or all(len(landed[name]) > before[name] + 5 for name in landed), 90)
    failures and verdict(False, failures)


def step(*args):
    status, answer = c.admin(*args)
    status and verdict(False, args, answer)
    return answer


def wipe(*names):
    for name in names:
        shutil.rmtree(c.data(name))
    c.up()
    until(c.is_ready, 90) or verdict(False, f"not ready after {names} were wiped:", c.status())


def remove(group):
    step("remove", *seats[group])
    c.up()
    more_work()


threads = [threading.Thread(target=work, args=(name,), daemon=True) for name in agents]
for thread in threads:
    thread.start()
more_work()
early = cli("bundle", "export", ROOT / "0")["token"]
early_digests = cli("digest", "--at", early)
refusals = [c.admin(*args)[1]["error"]["message"] for args in (("dissolve", "--group", "0"), ("remove", seats[0][0]))]

step("retire", "--group", "0")
for pause in (0.02, 0.05, 0.1, 0.2, 0.4):
    command = spawn(OGV, "cluster", "dissolve", c.dir, "--group", "0", stdout=subprocess.DEVNULL)
    time.sleep(pause), command.kill(), command.wait()
first = step("dissolve", "--group", "0")
again = step("dissolve", "--group", "0")
c.kill(*seats[0]), wipe(*seats[0]), more_work()
remove(0)

closed = Path(c.data(seats[1][0]), "packs/closed")
closings = lambda: closed.read_bytes()[1] if closed.exists() else 0
before = closings()
step("retire", "--group", "1")
until(lambda: closings() > before, 60) or unset("group 1 did not close")
c.kill(seats[1][1])
second = step("dissolve", "--group", "1")
remove(1)
for name in seats[2]:
    c.kill(name), wipe(name)
more_work()
over.set()
for thread in threads:
    thread.join()

last = cli("bundle", "export", ROOT / "1", "--base", ROOT / "0")["token"]
files = tree(agents[seats[0][0]])
sums = lambda answer: {name: value for name, value in answer.items() if name != "token"}
right = {
    "refusals": "still takes writes" in refusals[0] and "cluster dissolve" in refusals[1],
    "answers": (first["removable"], second["removable"], again["holders"]) == (seats[0], seats[1], first["holders"]),
    "three nodes": {name: it["keeps"] for name, it in c.status().items()} == {name: [0, 1, 2] for name in seats[2]},
    "kept": files == {path: path for changes in landed.values() for paths in changes for path in paths},
    "verify": run("verify", "--every-region")[0] == 0,
    "old token": cli("digest", "--at", early) == early_digests,
    "backups": sums(cli("replay", ROOT / "0", ROOT / "1")) == sums(cli("digest", "--at", last)),
}
verdict(all(right.values()) and not failures, f"{len(files)} files", right, failures)
