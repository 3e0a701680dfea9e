"""A node may open 1,024 files. 1,100 clients have connected and have not finished their handshake, as after a
burst on a slow network. A client that was there before then lands a small edit every second.

The bug was: sockets in their handshake count against no share of the limit, so they take every file. The node cannot
write its packs ("Too many open files"). If a commit of its view falls in that time, it sets the view aside and answers nothing until the sockets go.
What is right (operating.md, "Monitoring"): clients get half of the files, and the node's own work goes on.
"""

import os
import resource
import socket
import time

import ogv
from stress import plan, ready, status, verdict

os.environ.setdefault("TOKIO_WORKER_THREADS", "2")

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
(node,) = plan({"east": 1})
node.start(limits={resource.RLIMIT_NOFILE: 1024})
assert ready()
repo = ogv.connect(node.url, timeout=2)
repo.land(ogv.create("first", "text\n"), message="Add")

failures, sockets, began = [], [], time.time()
for n in range(16):
    if n in (0, 8):  # The node closes each after 10 s.
        sockets += [socket.create_connection(("127.0.0.1", node.port)) for _ in range(1100)]
    try:
        repo.land(ogv.create(f"file{n}", "text\n"), message="Add")
    except ogv.Error as error:
        failures.append(str(error)[:140])
    time.sleep(max(0, began + n + 1 - time.time()))
for it in sockets:
    it.close()
ready()
alarms = status()[node.name]["alarms"]
verdict(not failures and not alarms, f"{len(failures)} of 16 edits failed {failures[:1]}; alarms {alarms}")
