"""One node that loses a pack to damage, so that an admin has to accept the loss."""

from storelab import *

server = Served()


def who(name):
    return ogv.connect(server.url, key=f"{ROOT}/{name}.key")


def serve(*names):
    """Starts the node, makes it the default, and grants those keys."""
    server.start()
    os.environ["OGV_URL"] = server.url
    for name in names:
        until(lambda: not run("key", "new", f"{ROOT}/{name}.key", "--name", name)[0], 30) or unset("no key")


def land_unrelated(path="x"):
    who("ada").land(ogv.create(path, os.urandom(1000).hex()), message="to be damaged")


def work_after_a_held_edit():
    """Bob's stale edit of `g` is held. He then adds `new0` to `new2`, and Ada edits the first."""
    bob, ada = who("bob"), who("ada")
    stale = bob.read("g").write("bob, stale\n")
    time.sleep(1.1)
    ada.land(ada.read("g").write("ada, landed\n"), message="first")
    bob.land(stale, message="stale").held or unset("it was not held")
    for n in range(3):
        bob.land(ogv.create(f"new{n}", "bob\n"), message="other work").held and unset("it was held")
    ada.latest()
    ada.land(ada.read("new0").append("ada\n"), message="on top").held and unset("it was held")


def log_of(work):
    """The pack log that has `work`, and nothing else. Each start of a node begins one."""
    logs = lambda: set(glob.glob(f"{server.dir}/**/packs/*.log", recursive=True))
    server.kill()
    before = logs()
    server.start()
    work()
    server.kill()
    (log,) = logs() - before
    server.start()
    return log


def damage(log, offset=500):
    let_views_commit(server.dir)
    server.kill()
    flip(log, offset)
    server.start()
    until(lambda: server.admin("accept-loss")[1].get("lost"), 30) or unset("no loss was listed")


def use_restored(bundle):
    """Makes a copy that is restored from it the default."""
    os.environ["OGV_URL"] = server.url = cluster_up("new", "--restore", ROOT / bundle, *ONE)[0]["url"]
    cli("cluster", "upgrade", "new")


def race(path):
    ada, bob = who("ada"), who("bob")
    stale = bob.sign(bob.read(path).write("bob, stale\n"), message="stale")
    time.sleep(1.1)
    ada.land(ada.read(path).write("ada, landed\n"), message="first")
    bob.send(stale).held or unset("it was not held")


def start_with_own_grant(paths):
    """Makes those files, with `f` among them. Gives the log that has the node's own grant, which it saves at its first `Hold`,
    or with CONTROL=1 a later one."""
    serve("ada", "bob")
    for path in paths:
        who("ada").land(ogv.create(path, "old\n"), message="add")
    CONTROL and race("f")
    return log_of(lambda: (land_unrelated(), CONTROL or race("f")))


def lose(log):
    """Damages the log, and runs `accept-loss --yes` twice."""
    damage(log)
    for _ in range(2):
        status, answer = server.admin("accept-loss", "--yes")
        say(status, answer)
    status and unset("it did not finish")


def export_around_a_loss(export):
    """Runs `export` to `m.git` before and after the loss of `x`, and after an import of that. Git must keep the file."""
    serve("ada", "bob")
    who("ada").land(ogv.create("start", "start\n"), message="Start")
    log = log_of(land_unrelated)
    CONTROL or who("bob").land(ogv.create("bobs", "bob\n"), message="Add")
    export()
    files = lambda: git("m.git", "ls-tree", "ogv")
    before = files()
    "\tx" in before or unset("it was not exported")
    lose(log)
    answer = export()
    files() == before or verdict(False, answer, files())
    cli("git", "import", "m.git", "--rev", "ogv"), cli("git", "export", "m.git")
    verdict(files() == before and not run("cat", "x")[0] and not cli("conflicts")["conflicts"], files(), cli("ls"))


def stop_a_rules_rescue():
    """A rule is in a pack that rests on a lost one. `accept-loss --yes` is killed after its vote."""
    serve("ada")
    log = log_of(land_unrelated)
    cli("protect", "src")
    damage(log)
    (layout,) = Path(server.dir).glob("nodes/*/data/layout")
    old, first = layout.read_bytes(), spawn(OGV, "cluster", "accept-loss", server.dir, "--yes")
    until(lambda: layout.read_bytes() != old, 30, 0.001) or unset("there was no vote")
    first.kill()
    until(lambda: run("protect")[1].get("rules") == [], 30) or unset("the rule was saved again before the kill")


def judge_import_stopped_by(*command):
    """Whether two rival changes stay whole, if that command stops the import that brings them together."""

    def change(name, paths):
        repo = who(name)
        landed = repo.land(*(repo.read(path).write(f"{name}\n") for path in paths), message="together")
        landed.held and unset("it was held")

    serve("ada", "bob", "eve")
    who("ada").land(*(ogv.create(path, "old\n") for path in "abc"), message="start")
    cli("bundle", "export", "1.bundle")
    change("ada", "ab")
    who("eve").land(ogv.create("other", "eve\n"), message="other")
    cli("bundle", "export", "2.bundle")
    use_restored("1.bundle")
    change("bob", "bc")
    CONTROL or cli(*command)
    for _ in range(2):
        print(run("bundle", "import", "2.bundle"))
    a, b, c = (cli("cat", path)["text"].strip() for path in "abc")
    verdict((a == "ada") == (b == "ada") and (b == "bob") == (c == "bob"), f"a, b and c have {a}, {b} and {c}")
