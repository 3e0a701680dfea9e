"""Input: regional placement, and a cut. East's node is held up for 0.1 s in each second, as on a busy machine, while Ada changes two files.
Without the fix: each delay begins the 5 s for which the node waits for west anew, up to 20 s. Right: it does not wait for west. CONTROL=1: no delays."""

import threading

from clusterlab import *


def keep_delaying():
    while not CONTROL and not has_landed.wait(0.9):
        c.signal(signal.SIGSTOP, "east-1")
        time.sleep(0.1)
        c.signal(signal.SIGCONT, "east-1")


confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({"a": "old\n", "b": "old\n"})
ada, has_landed = c.client("ada", timeout=60), threading.Event()
until_healed(ada)
edits = [ada.read(path).write("new\n") for path in "ab"]
(delaying := threading.Thread(target=keep_delaying)).start()
began = time.time()
c.admin("cut", "west")
ada.land(*edits, message="both").held and unset("it was held")
took = time.time() - began
has_landed.set(), delaying.join()
until_apart(ada)
verdict(took < 15, f"it took {took:.1f} s")
