"""One node of three whose disk stalls does not leave a change in doubt.

Ada lands a change to 1,500 files in east, with `if_unchanged`. The syncs of its first witness, say west, have stalled. It
seals a `Publish` that it cannot sync. A second later Bob edits another file. East and north are sound throughout.

Wrong: north is asked next. As west still answers calls, north tries the change again, finds Bob's edit, and declines. So
nobody can end the attempt. Until the disk is back, Ada's change is not confirmed, every `latest` is incomplete, tags and
backups are refused, and changes that meet it wait.
Right: within 20 s Ada has an outcome, `latest` is complete, and a backup and a rival change work.
CONTROL=1 freezes west at the moment of Bob's edit, so that it is silent.
"""

# Known issue: One node's stalled disk can leave a wide conditional change unconfirmed, blocking tags, backups and overlapping changes until the disk recovers. [crash or hang]

from storelab import *

c = Cluster()
ada = c.client("ada", timeout=20)
paths = [f"src/{n}" for n in range(1500)]
ada.land(ogv.create("notes", "old\n"), *(ogv.create(it, "old\n") for it in paths), message="start")
time.sleep(3)  # Until the nodes have measured their distances, which decide who is asked first.
sealed = lambda node: c.metrics(node)["store_packs_sealed_total"]
before = {node: sealed(node) for node in ("west-1", "north-1")}
ada.land(*(it.write("new\n") for it in ada.read_many(paths[-2:])), message="shows the first witness")
second, first = sorted(before, key=lambda node: sealed(node) - before[node])

bob = c.client("bob", second, timeout=8)
tree = ada.at(ada.latest())
edits = [it.write("ada\n") for it in tree.read_many(paths)]
before, outcomes = sealed(first), {}


def note(name, work):
    try:
        outcomes[name] = work() and "done"
    except ogv.Error as error:
        outcomes[name] = error.code


c.inject(first, "fsync,fdatasync", "delay_enter=100s")
land = lambda: ada.land(*edits, message="ada", if_unchanged=tree.token)
(landing := threading.Thread(target=note, args=("Ada's change", land), daemon=True)).start()
until(lambda: sealed(first) > before, 10, 0.01) or unset("it was not asked to publish")
CONTROL and c.signal(signal.SIGSTOP, first)
bob.land(bob.read("notes").write("bob\n"), message="bob").held and unset("Bob's edit is held")
landing.join(60)

bob.latest()
outcomes["latest"] = "done" if bob.complete else "incomplete"
status, answer = run("bundle", "export", ROOT / "backup", "--url", c.url(second), "--timeout", "8")
outcomes["backup"] = answer["error"]["message"] if status else "done"
change = lambda: bob.land(*(it.write("bob\n") for it in bob.read_many(paths[:2])), message="two files")
note("Bob's change to two of the files", change)
verdict(set(outcomes.values()) == {"done"}, outcomes)
