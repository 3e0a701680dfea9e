"""A change that has landed is called refused for good, and its repeat puts a list's entry there twice.
Promises: an operation that is refused for good never turns up later (docs/requests.md). A land that is not confirmed is sent again by the
next, and applies once (docs/working-copies.md). Retries never give a duplicate edit (the brief).
Steps: an agent lands through a proxy with a password. The proxy passes the land on, and is restarted with another password before the
answer is back, as when a sandbox's token is renewed. So the client's next `CONNECT` gets 407. With the password right, it lands again.
Wrong: the first land exits with 1, as `forbidden` and not retryable, and `status` has nothing unconfirmed. The entry is in the tree twice.
Python's `land` raises the same error for a change that is in the tree.
Right: the entry is there once. `CONTROL=1`: the proxy answers 503 meanwhile."""

import threading

from desk import *

confine()
ada = up()
create(ada, {".ogvrules": "CHANGES=all\n", "CHANGES": "one\n"})
((url, door),) = DOORS.items()
port = lambda url: int(url.rpartition(":")[2])
thread = lambda work, *args: threading.Thread(target=work, args=args, daemon=True).start()
listener, armed, refusing = socket.create_server(("127.0.0.1", 0)), threading.Event(), threading.Event()
ENTRY = os.urandom(20000).hex()  # The proxy sees only TLS, so it knows the land by its size.
count = lambda: tree(ada)["CHANGES"].count(ENTRY)


def tunnel(near):
    head, sent = b"", 0
    while not head.endswith(b"\r\n\r\n") and (byte := near.recv(1)):
        head += byte
    if refusing.is_set():
        near.sendall(b"HTTP/1.1 503 Unavailable\r\n\r\n" if CONTROL else b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n")
        return near.close()
    far = socket.create_connection(("127.0.0.1", port(door)))
    near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")

    def answer():
        with contextlib.suppress(OSError):
            while data := far.recv(1 << 16):
                if armed.is_set() and sent > len(ENTRY) / 2:
                    refusing.set(), until(count, 30)
                    return near.shutdown(socket.SHUT_RDWR)
                near.sendall(data)

    thread(answer)
    with contextlib.suppress(OSError):
        while data := near.recv(1 << 16):
            sent += len(data)
            far.sendall(data)


thread(lambda: [thread(tunnel, near) for near, _ in iter(listener.accept, None)])
shutil.rmtree(ROOT / "home/nodes", ignore_errors=True)
proxy = f"http://agent:token@127.0.0.1:{listener.getsockname()[1]}"
how = {"env": {"https_proxy": proxy, "no_proxy": "", "NO_PROXY": "", "OGV_URL": url}, "cwd": ROOT / "work"}
cli("clone", url, "work", env=how["env"])

put("work/CHANGES", f"one\n{ENTRY}\n"), armed.set()
first = run("land", "-m", "Add an entry", "--timeout", "15", **how)
refusing.is_set() and until(count, 30) or unset(f"the land was not saved: {first}")
armed.clear(), refusing.clear()
second = run("land", "-m", "Add an entry", **how)[0]
verdict(count() == 1, f"the entry is there {count()} times; the second land gave {second}, and the first", first)
