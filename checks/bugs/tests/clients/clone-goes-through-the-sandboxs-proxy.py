"""An agent's sandbox reaches other machines only through an HTTP proxy, which `HTTPS_PROXY` names. The agent clones.
Wrong: ogv never asks the proxy, and advises checking that the node is running. Git goes through it.
Right: the clone works, in Python too, and with a password. A wrong one is named, and `NO_PROXY` is heeded.
`CONTROL=1` gives the agent a direct way to the node."""

import base64
import http.client
import ssl
import threading

from desk import *

confine()
create(up(), {"app.py": "text\n"})
((url, door),) = DOORS.items()
port = lambda url: int(url.rpartition(":")[2])
listener, asked = socket.create_server(("127.0.0.1", 0)), []
PASSWORD = b"Basic " + base64.b64encode(b"agent:p@ss")
thread = lambda work, *args: threading.Thread(target=work, args=args, daemon=True).start()


def carry(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)


def tunnel(near):
    """Whatever it is asked for, it leads to the one node."""
    head = b""
    while not head.endswith(b"\r\n\r\n") and (byte := near.recv(1)):
        head += byte
    asked.append(head)
    if PASSWORD not in head:
        return near.sendall(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
    far = socket.create_connection(("127.0.0.1", port(door)))
    near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
    thread(carry, far, near), carry(near, far)


thread(lambda: [thread(tunnel, near) for near, _ in iter(listener.accept, None)])
trust = ssl.create_default_context(cafile=ROOT / "c/ca.pem")
trust.check_hostname = False
other = http.client.HTTPSConnection(*listener.getsockname(), context=trust, timeout=30)
other.set_tunnel("127.0.0.1", port(url), {"Proxy-Authorization": PASSWORD.decode()})
other.connect(), asked.clear()  # The proxy works for others.

shutil.rmtree(ROOT / "home/nodes", ignore_errors=True)
proxy = lambda password: f"http://agent:{password}@127.0.0.1:{listener.getsockname()[1]}"
env = {"HTTPS_PROXY": proxy("p%40ss"), "NO_PROXY": "", "no_proxy": ""}
os.environ.pop("https_proxy", None), os.environ.pop("OGV_URL")
status, answer = run("clone", door if CONTROL else url, "work", "--timeout", "5", env={} if CONTROL else env)
status == 0 or verdict(False, answer, f"the proxy was asked {len(asked)} times")

read = lambda **more: run("--url", url, "cat", "app.py", "--timeout", "2", env=env | more)
for setting, words in [
    (proxy("wrong"), "another user or password"),
    ("socks5://127.0.0.1:1", "not of the form"),
    (proxy(f"{listener.getsockname()[1]}#wrong").replace("agent", "127.0.0.1"), "%23"),
]:
    status, answer = read(HTTPS_PROXY=setting)
    (status != 0 and words in str(answer) and "wrong" not in str(answer)) or verdict(False, setting, answer)
for direct in ("*", "example.org, 127.0.0.0/8"):
    asked.clear(), read(NO_PROXY=direct)
    asked and verdict(False, direct, asked)
os.environ |= env
verdict(ogv.connect(url).read("app.py").text == "text\n")
