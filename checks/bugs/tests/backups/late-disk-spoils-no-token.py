# Input: the seats go back to snapshots, and the admin accepts the loss. People clone and connect anew. Then one seat's newer disk turns up
#   and is put in. It has the lost pack, and a later one that rests on it, which no view had.
# Without the fix: for a moment `latest` names that later pack. Every client that asks then keeps it in its token, and from then on gets the final
#   error foreign_token, though it never saw any lost work. A working copy that syncs then must be cloned again.
# Right: those clients go on working.
import threading

import ogv
from clusterlab import *

c, seats = Cluster("--nodes", "4"), ["east-1", "west-1", "north-1"]
leaf = c.nodes["east-2"]["pid"]


def restart_seats(meanwhile):
    c.kill(*seats)
    for seat in seats:
        meanwhile(seat)
    c.start(*seats)


def go_back(seat):
    os.rename(c.data(seat), f"{ROOT}/{seat}.newest")
    os.rename(f"{ROOT}/{seat}.snapshot", c.data(seat))


c.key("ada")
c.import_files({"a": "kept\n"})
restart_seats(lambda seat: shutil.copytree(c.data(seat), f"{ROOT}/{seat}.snapshot"))
until(c.is_ready, 30) or unset("the seats did not start")
c.import_files({"lost": "x\n"})
os.kill(leaf, signal.SIGSTOP)
restart_seats(lambda seat: None)
until(lambda: c.is_ready(*seats), 30) or unset("the seats did not start")
c.import_files({"later": "x\n"})
restart_seats(go_back)
os.kill(leaf, signal.SIGCONT)
until(lambda: c.admin("accept-loss", "--timeout", "3")[1].get("lost"), 40, 0.5) or unset("no alarm came")
cli("cluster", "accept-loss", c.dir, "--yes")
until(c.is_ready, 30) or unset("the cluster is not ready")

copy, clients, errors, stop = (
    c.clone("ada"),
    [c.client("ada", node) for node in c.nodes],
    set(),
    threading.Event(),
)


def keep_reading(client):
    while not stop.wait(0.01):
        try:
            client.latest(), client.ls()
        except ogv.Error as error:
            error.retryable or errors.add(error.code)


threads = [threading.Thread(target=keep_reading, args=(client,), daemon=True) for client in clients]
[thread.start() for thread in threads]
c.kill("west-1")
if not CONTROL:
    shutil.rmtree(c.data("west-1"))
    os.rename(f"{ROOT}/west-1.newest", c.data("west-1"))
c.start("west-1")
until(lambda: run("sync", cwd=copy)[0] == 1, 8, 0.01)
stop.set()
[thread.join() for thread in threads]
until(c.is_ready, 30) or unset("west-1 did not come back")
status, answer = run("sync", cwd=copy)
verdict(
    status == 0 and not errors, f"running clients got {sorted(errors)}, and sync exits {status}: {answer}"
)
