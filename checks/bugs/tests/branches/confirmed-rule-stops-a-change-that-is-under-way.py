"""Ada keeps landing changes of two files in `src`. The node that is asked to publish them stalls, and the one that drives them is
restarted. An admin protects `src`, and the stalled node goes on.
Wrong: `src` gains files that it lacked when `protect` succeeded. Right: once a rule is confirmed, only a merge changes its paths."""

from clusterlab import *

c = Cluster("--round-trips", "20,60,60").as_default()
ada, cat, landed = c.client("ada", timeout=2), c.client("cat"), []
driver, witness, other = c.nodes


def write(name):
    with contextlib.suppress(ogv.Error):
        landed.append(ada.land(*(ogv.create(f"src/{name}-{it}", "line\n") for it in "ab"), message="Add"))


def keep_writing():
    while not stalled.wait(0.01):
        writers.append(threading.Thread(target=write, args=[len(writers)]))
        writers[-1].start()


stalled, writers = threading.Event(), [threading.Thread(target=keep_writing)]
writers[0].start()
until(lambda: len(landed) > 5, 60)
c.signal(signal.SIGSTOP, witness), stalled.set()
time.sleep(0.1)  # For more requests to pile up there. The driver would turn to another node after 0.6 s.
c.kill(driver), c.signal(signal.SIGSTOP, other)
[it.join() for it in writers]
c.signal(signal.SIGCONT, other), c.start(driver)
until(lambda: run("protect", "--timeout", 3)[0] == 0, 60) or unset("the driver did not come back")
status, rule = run("protect", "src", "--timeout", 8)
c.signal(signal.SIGCONT, witness)
until(c.is_ready, 90) or unset("the witness did not come back")
rule = cli("protect", "src", "--timeout", 90) if status else rule
then = {it.path for it in cat.at(rule["token"]).checkout()}
verdict(not until(lambda: set(tree(cat)) - then, 2), "after the rule came", set(tree(cat)) - then, status)
