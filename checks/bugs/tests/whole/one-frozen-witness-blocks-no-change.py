"""Input: Ann changes two files on the condition that `api` is unchanged. Her first witness freezes as it is asked, and Bob changes `api`. No other node fails.
Without the fix: the second witness is asked over a second late, finds the condition failed, and declines. Nobody may void the attempt, so it stays in doubt while the first is frozen.
Right: her change lands or is withdrawn, so that reads are complete and Bob can change those files."""

import threading

from clusterlab import *

confine()
c = Cluster("--round-trips", "600,620,620")
c.fill({f"{n}/{name}": "old\n" for n in range(4) for name in ("api", "a", "b")})
bob = c.client("bob", timeout=20)


def rewrite(client, n, text, **options):
    files = client.read_many([f"{n}/a", f"{n}/b"])
    return client.land(*(file.write(text) for file in files), message="Both", **options)


def freeze_and_rename(n):
    time.sleep(0.9 + 0.25 * n)  # The first witness is asked after two round trips.
    c.signal(signal.SIGSTOP, "west-1")
    bob.land(bob.read(f"{n}/api").write("new\n"), message="Rename")


for n in range(4):
    ann = c.client("ann", timeout=8)
    tested = ann.latest()
    (fault := threading.Thread(target=freeze_and_rename, args=[n])).start()
    with contextlib.suppress(ogv.NotConfirmed):
        rewrite(ann, n, "ann\n", if_unchanged=tested, within=[f"{n}/api"])
    fault.join()
    try:
        rewrite(bob, n, "bob\n")
        bob.latest()
    except ogv.Error as error:
        verdict(False, f"{error.code}: {error}")
    bob.complete or verdict(False, "reads are incomplete")
    c.signal(signal.SIGCONT, "west-1")
    until(c.is_ready, 60) or unset("it did not wake")
verdict(True, "no change stayed in doubt")
