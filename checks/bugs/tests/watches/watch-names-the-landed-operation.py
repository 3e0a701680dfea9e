"""A client lands changes to two files, and is paused for 4 s now and then. A node voids the claim that was pending,
and the client claims the same edits again and lands them. Someone else watches the tree.

Wrong: for such a change the watch's `ops` has only the id of the second claim, which has no edits. The id that
`land` returned and that `blame` shows is in no update, so a program that follows a change by its id never sees it land.
What is right (python.md, "Waiting"): each changed file comes with the `ops` that changed it.
"""

import atexit
import json
import os
import signal
import subprocess
import sys
import threading
import time

import ogv
from stress import ROOT, plan, ready, verdict

os.environ.setdefault("TOKIO_WORKER_THREADS", "2")

WRITER = """
import json, os, sys, threading, time, ogv
repo, end = ogv.connect(sys.argv[1]), time.time() + 21
def write(who):
    for n in range(10_000):
        if time.time() < end:
            path = f"{who}/{n}"
            landed = repo.land(ogv.create(path, "a\\n"), ogv.create(path + "b", "b\\n"), message="Add")
            os.write(1, json.dumps([path, landed.op, landed.held]).encode() + b"\\n")
for who in range(8):
    threading.Thread(target=write, args=[who]).start()
"""

(node,) = plan({"east": 1})
node.start()
assert ready()
repo, told, held_once = ogv.connect(node.url), {}, []
since = repo.land(ogv.create("first", "text\n"), message="Add").token


def watch():
    for update in ogv.connect(node.url).watch(after=since):
        told.update({it.after.path: [by.op for by in it.ops] for it in update.changed if it.after})
        held_once.extend(update.conflicted)


threading.Thread(target=watch, daemon=True).start()
with open(ROOT / "landed", "w") as out:
    writer = subprocess.Popen([sys.executable, "-c", WRITER, node.url], stdout=out)
atexit.register(writer.kill)
for _ in range(4):
    time.sleep(1)
    writer.send_signal(signal.SIGSTOP)
    time.sleep(4)
    writer.send_signal(signal.SIGCONT)
assert writer.wait(60) == 0
time.sleep(3)
landed = [(path, op) for path, op, held in map(json.loads, open(ROOT / "landed")) if not held]
wrong = [
    (path, op[:12], [it[:12] for it in told.get(path, [])])
    for path, op in landed
    if op not in told.get(path, [])
]
assert wrong or held_once, "no claim was voided"
verdict(
    not wrong,
    f"{len(wrong)} of {len(landed)} landed changes were never named; (path, landed, told): {wrong[:2]}",
)
