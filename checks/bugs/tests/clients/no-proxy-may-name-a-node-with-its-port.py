# Known issue: If `HTTPS_PROXY` names a SOCKS proxy, or `NO_PROXY` gives a node with its port, a client does not go directly. Name the node's host alone in `NO_PROXY`. [broken promise]
"""Harm: broken promise. A client cannot reach its nodes, and is told to do what it has done.
Promise: "Nodes that `NO_PROXY` names are reached directly" (docs/commands.md).
Steps: `NO_PROXY` names a node as its URL does, with its port. Python takes that form. The proxy allows no such port.
Wrong: the client asks the proxy, and fails with the hint to "name the nodes in NO_PROXY".
Cause: `Proxy::of` leaves the list to a matcher that compares only hosts.
Right: it goes directly. `CONTROL=1` leaves the port out."""

import threading

import lab
from single import *

for name in [it for it in os.environ if it.lower().endswith("_proxy")]:
    del os.environ[name]
# The script has its own network. The node gets an address in it that is not the loopback's.
subprocess.run("ip address add 192.0.2.7/32 dev lo".split(), check=True)

(port,) = free_ports(1)
server = start([OGV, "--json", "serve", ROOT / "repo", "--listen", f"192.0.2.7:{port}"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
os.environ["OGV_URL"] = json.loads(server.stdout.readline())["url"]
fill({"a": "a\n"})
proxy, asked = socket.create_server(("127.0.0.1", 0)), []

def refuse():
    for caller, _ in iter(proxy.accept, None):
        with caller:
            asked.append(caller.recv(4096)), caller.sendall(b"HTTP/1.1 403 Forbidden\r\n\r\n")

threading.Thread(target=refuse, daemon=True).start()
url, direct = os.environ["OGV_URL"], "localhost,192.0.2.7" + ("" if CONTROL else f":{port}")
env = {"HTTPS_PROXY": f"http://127.0.0.1:{proxy.getsockname()[1]}", "NO_PROXY": direct}
status, answer = lab.run("--url", url, "cat", "a", "--timeout", "5", env=env)
verdict(status == 0 and not asked, direct, answer, asked[:1])
