"""Ada submits a branch from Python. Its replica group freezes just as a witness has sealed the `Publish`, so she gets no
answer. Bob closes the branch, which another group saves, and is rightly told that a merge may still land. Ada submits again.
Wrong: she gets the final error that the branch has been closed. Then the group wakes, and her merge is in main.
Right: her repeat is not confirmed until the merge has ended, or else the merge never lands. CONTROL=1 leaves out the close.
"""

import urllib.request

from clusterlab import *

c = Cluster("--nodes", "6", "--round-trips", "400,400,400")
ada = c.client("ada", timeout=12)
c.key("bob")
ada.start_branch("b"), ada.on("b").land(ogv.create("f", "f\n"), message="Add")


def submit():
    try:
        return ada.submit("b") and "merged"
    except ogv.Error as error:
        return "retryable" if error.retryable else str(error)


def sealed(node):
    monitor = json.loads(get(f"{c.dir}/nodes/{node}/process.json"))["monitor"]
    page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{monitor}/metrics")
    return next(float(it.split()[-1]) for it in page if it.startswith(b"ogv_store_packs_sealed_total"))


before, first = {node: sealed(node) for node in c.nodes if not node.startswith("east")}, []
(sending := threading.Thread(target=lambda: first.append(submit()), daemon=True)).start()
witnesses = until(lambda: [it for it in before if sealed(it) > before[it]], 30, 0.005) or unset("no witness")
frozen = [it for it in before if it[-1] == witnesses[0][-1]]
c.signal(signal.SIGSTOP, *frozen)
sending.join(90)
first == ["retryable"] or unset(first)
CONTROL or print(run("close", "b", "--url", c.url(), "--timeout", "10", who="bob"))
again = submit()
c.signal(signal.SIGCONT, *frozen)
is_in_main = until(lambda: ada.latest() and ada.ls(), 20)
verdict(again in ("retryable", "merged") or not is_in_main, again, "; main has", is_in_main)
