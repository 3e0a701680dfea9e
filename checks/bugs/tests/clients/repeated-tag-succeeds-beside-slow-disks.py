"""Two seats' syncs stall, so Ada's `tag` is not confirmed. She repeats it, as she is told to, while others land. Then the disks recover.
Wrong: the repeat fails, as if someone else had taken the name. Right: it succeeds. With CONTROL=1 the disks recover before she repeats it."""

from storelab import *

c = Cluster()
ada, bob = c.client("ada", timeout=2), c.client("bob", "west-1", timeout=60)
ada.land(ogv.create("a", "a\n"), message="Start")


def keep_landing():
    for n in range(10_000):
        bob.land(ogv.create(f"b/{n}", ""), message="More"), time.sleep(0.05)


def tag(name):
    try:
        return ada.tag(name) and "done"
    except ogv.Error as error:
        return not error.retryable and error.message


threading.Thread(target=keep_landing, daemon=True).start()
for name in ("v1", "v2", "v3")[: 1 if CONTROL else 3]:
    stalls = [c.inject(node, "fsync,fdatasync", "delay_enter=1500ms") for node in ("east-1", "north-1")]
    (recovery := threading.Timer(8, lambda: [(it.terminate(), it.wait()) for it in stalls])).start()
    time.sleep(1)
    first = tag(name)
    CONTROL and (recovery.join(), time.sleep(2))
    told = first or until(lambda: tag(name), 60) or unset("the tag never ended")
    told == "done" or verdict(False, told)
    recovery.join()
verdict(True, "each repeat succeeded")
