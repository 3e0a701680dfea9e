"""A node logs to a pipe that nobody reads, and strangers make it log more than the pipe holds.
Wrong: its threads wait for the pipe, and it answers nobody. Right: it serves, and still stops when it is told to."""

from lab import *

port, pipes = next(PORTS), {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
command = OGV, "--json", "serve", ROOT / "repo", "--listen", f"127.0.0.1:{port}"
node = spawn(*command, env=os.environ | {"OGV_LOG": "ogv_server=debug"}, **pipes)
url = json.loads(node.stdout.readline())["url"]
for _ in range(1500):
    socket.create_connection(("127.0.0.1", port)).close()
status, said = run("ls", "--url", url)
node.terminate()
verdict(not status and until(lambda: node.poll() == 0, 30), said, node.poll())
