"""Each of several merges is sent through three regions at once. A watcher notes the operations that change the file.
Wrong: it is told of one merge in two updates.
Right: it hears of each once, as "retries are idempotent by hash".
With CONTROL=1 each is sent through one region.
"""

import threading

from desk import *

nodes = cluster_up("c", "--nodes", 3, "--regions", 3, "--round-trips", "60,100,150", name="ada")
os.environ["OGV_URL"] = nodes[0]["url"]
ada, callers = ogv.connect(), [Http(url=node["url"]) for node in nodes[: 1 if CONTROL else 3]]
since, told = create(ada, {"f": "1\n"}).token, []


def watch():
    for update in ogv.connect().watch(after=since):
        told.extend(by.op for file in update.changed for by in file.ops)


def send(caller, draft):
    need(until(lambda: caller("operations", {"operations": caller.sign(draft)})[0] == 200, 60), "it is not saved")


threading.Thread(target=watch, daemon=True).start()
for number in range(8):
    work = ada.on(name := ada.start_branch(f"b{number}").name)
    work.land(work.read("f").append(f"{name}\n"), message="More")
    draft = callers[0]("drafts", {"message": "Once", "act": {"submit": {}}}, branch=name, after=ada.token)[1]
    senders = [threading.Thread(target=send, args=(caller, draft)) for caller in callers]
    [sender.start() for sender in senders], [sender.join() for sender in senders]
    need(until(lambda op=draft["op"]: op in told, 60), "the watch lacks a merge")
    ada.latest()
verdict(len(told) == len(set(told)), [op[:6] for op in told])
