"""`src` needs the test `unit`. The queue has tested `first` and `second`, and stalls before its merge has arrived. An admin runs
`unit` on `first`, which fails, and `ogv branch` shows it as open and blocked.
Wrong: the nodes then take the merge. Right: they refuse it, as "a later failure on that state takes [a pass] back".
CONTROL=1 fails `second`, the last of the batch.
"""

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, ci = (c.client(name) for name in ("ada", "bob", "ci"))
cli("protect", "src", "--test", "unit", "--tester", "ci")
for attempt in range(6):
    names, tested = (f"{attempt}/first", f"{attempt}/second"), SIGNALS / f"tested{attempt}"
    for name, count in zip(names, (1, 25)):
        files = (ogv.create(f"src/{name}/{it}", os.urandom(200_000).hex()) for it in range(count))
        ada.start_branch(name), ada.on(name).land(*files, message="Add"), cli("approve", name, who="bob")
    options = "--once", "--prefix", f"{attempt}/", "--as", "unit", ALLOW_SIGNALS, "--key", ROOT / "ci.key"
    queue = spawn(OGV, "queue", *options, "--", "touch", tested, stdout=subprocess.DEVNULL)
    until(tested.exists, 60, 0.0005) or unset("the queue ran no test")
    time.sleep(0.01 * 2**attempt)
    queue.send_signal(signal.SIGSTOP)
    run("test", names[CONTROL], "--as", "unit", "--", "false")
    is_blocked = any(it["kind"] == "failed_test" for it in cli("branch", names[CONTROL])["needs"])
    queue.send_signal(signal.SIGCONT), queue.wait()
    if is_blocked and cli("branch", names[CONTROL])["status"] == "merged":
        verdict(False, f"{names[CONTROL]} had failed, and was merged")
verdict(True)
