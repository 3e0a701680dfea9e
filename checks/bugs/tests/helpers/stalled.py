"""Ada's conditional change in east, whose first witness cannot sync its own log."""

from storelab import *

c = Cluster(start=False)
# The nearer witness is asked first. Only the nodes of a local cluster heed these distances.
put(f"{c.dir}/faults.toml", "format = 1\nversion = 1\ncut = []\nround_trips = [10, 200, 200]\n")
for config in Path(c.dir).glob("nodes/*/node.toml"):
    config.write_text(config.read_text().replace("local = false", "local = true"))
c.start(*c.names), c.wait_ready() or unset("the cluster did not start")
ada = c.client("ada", timeout=20)
paths = [f"src/{n}" for n in range(1500)]
ada.land(ogv.create("notes", "old\n"), *(ogv.create(it, "old\n") for it in paths), message="start")
time.sleep(3)
sealed, first, second = lambda node: c.metrics(node)["store_packs_sealed_total"], "west-1", "north-1"
# Its own log must be there to be stalled.
until(lambda: ada.land(*(it.append("new\n") for it in ada.read_many(paths[-2:])), message="two") and sealed(first), 60)
bob = c.client("bob", second, timeout=8)
bob.latest()
outcomes, his_edit = {}, bob.read("notes").write("bob\n")


def note(name, work):
    try:
        outcomes[name] = work() and "done"
    except ogv.Error as error:
        outcomes[name] = error.code


def stall_the_first():
    # East's own log is spared. Otherwise east may notice the stall first, and rightly ask the other witness.
    return c.inject(first, "fsync,fdatasync", "delay_enter=100s", *c.logs(first)[1:])


def begin_to_land():
    tree = ada.at(ada.latest())
    edits = [it.write(it.text + "ada\n") for it in tree.read_many(paths)]
    land = lambda: ada.land(*edits, message="ada", if_unchanged=tree.token)
    (landing := threading.Thread(target=note, args=("Ada's change", land), daemon=True)).start()
    return landing


def try_to_stall_a_publish():
    """East asks north first until it has measured the distances, and whenever west seems to be down."""
    before = sealed(first)
    stall, landing = stall_the_first(), begin_to_land()
    until(lambda: sealed(first) > before or not landing.is_alive(), 60, 0.01)
    if sealed(first) > before:
        return landing
    stall.terminate(), stall.wait()


def stall_a_publish():
    return until(try_to_stall_a_publish, 180) or unset("it was not asked to publish")


def pause_the_driver():
    c.signal(signal.SIGSTOP, "east-1")
    time.sleep(4)
    c.signal(signal.SIGCONT, "east-1")


def fail_the_condition():
    bob.land(his_edit, message="bob").held and unset("Bob's edit is held")


def judge(landing):
    landing.join(60)
    bob.latest()
    outcomes["latest"] = "done" if bob.complete else "incomplete"
    status, answer = run("bundle", "export", ROOT / "backup", "--url", c.url(second), "--timeout", "8")
    outcomes["backup"] = answer["error"]["message"] if status else "done"
    change = lambda: bob.land(*(it.write("bob\n") for it in bob.read_many(paths[:2])), message="two files")
    note("Bob's change to two of the files", change)
    verdict(set(outcomes.values()) == {"done"}, outcomes)
