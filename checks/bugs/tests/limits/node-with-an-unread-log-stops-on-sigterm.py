"""A node's standard output and error go to one pipe, as under systemd or with `2>&1 |`, and its reader stalls. The node
logs more lines than it can keep waiting, and goes on serving, as the manual says. Then it gets SIGTERM, and SIGINT.

Wrong: it never ends, and keeps its port and its data. As its queue of lines is full, the logging library says so with a
`println!`, which waits for ever on the same pipe. The hook for a panic makes the same call before it aborts.
Right: it ends within a few seconds.
CONTROL=1: it logs only enough to fill the pipe, and not its queue.
"""

# Known issue: A node whose output and errors share a stalled pipe does not stop on SIGTERM or SIGINT once its log queue fills. [crash or hang]

import fcntl

from single import *

node = serve(stderr=subprocess.DEVNULL)
port = int(node.url.rpartition(":")[2])
node.terminate(), node.wait()
_, pipe = os.pipe()
fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 4096)
command = [OGV, "serve", ROOT / "repo", "--listen", f"127.0.0.1:{port}"]
node = start(command, stdout=pipe, stderr=pipe, env=os.environ | {"OGV_LOG": "ogv=debug"})
until(lambda: is_listening(port), 30) or unset("the node did not start")
fill({"a": "a\n"})
# Each connection that says nothing is a line, as with a load balancer's checks.
for n in range(300 if CONTROL else 6000):
    with socket.create_connection(("127.0.0.1", port), 10) as caller:
        caller.shutdown(socket.SHUT_WR), caller.recv(100)
# The last line that fits leaves a gap of any size. A second opening does not share the node's flags.
with contextlib.suppress(BlockingIOError):
    rest = os.open(f"/proc/self/fd/{pipe}", os.O_WRONLY | os.O_NONBLOCK)
    [os.write(rest, b"\n") for _ in range(4096)]
cli("ls")

for number in (signal.SIGTERM, signal.SIGINT):
    node.send_signal(number)
    if until(lambda: node.poll() is not None, 10):
        verdict(True, f"it ended with {node.poll()}")
verdict(False, f"it still runs after both signals, and a new tag exits with {run('tag', 'late').returncode}")
