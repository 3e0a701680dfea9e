"""Input: one node. The request that carries `ogv protect src` is delayed on the network, and the command exits with 75:
"run the same command again, which cannot apply it twice". It is run again, and later the rule is ended with `--off`.
Then the delayed request arrives. The same is done with `ogv branch fix`, which is merged meanwhile.
Wrong: the repeat signs a new operation, so the first one counts too. The rule is back, and the merged branch is open again.
Right: the repeat sends the same operation, so the late copy changes nothing.
CONTROL=1: the delayed requests never arrive.
"""

# Known issue: After you retry `ogv protect` or `ogv branch`, the delayed first request can still apply, restoring an ended rule or reopening a merged branch. [broken promise, race]

from wires import *

admin = up()
admin.land(ogv.create("src/f", "old\n"), message="start")
front, _, port = os.environ["OGV_URL"].rpartition(":")


def delaying(place, late):
    """A URL whose link keeps its client's message at that place, and then passes nothing."""
    listener, seen = socket.create_server(("127.0.0.1", 0)), []

    def carry(source, sink, is_request):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                is_request and seen.append(data)
                if len(seen) >= place:
                    return is_request and len(seen) == place and late.append((sink, data))
                sink.sendall(data)

    def accept():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(port)))
            thread(carry, near, far, True), thread(carry, far, near, False)

    thread(accept)
    return f"{front}:{listener.getsockname()[1]}"


def twice(*command):
    """Gives what delivers the first run's request."""
    for place in range(4, 20):
        late, home = [], ROOT / "home"
        shutil.rmtree(home / "nodes", ignore_errors=True)
        status, answer = run(*command, "--timeout", "1", "--url", delaying(place, late))
        status or unset(f"{command} was confirmed")
        if answer["error"]["code"] == "not_confirmed":
            cli(*command)
            return lambda: CONTROL or late[0][0].sendall(late[0][1])
    unset("no request was delayed")


arrive = twice("protect", "src")
cli("protect", "src", "--off")
arrive()
rules = lab.until(lambda: admin.latest() and [it.paths for it in admin.rules()], 3)

arrive = twice("branch", "fix")
admin.latest()
admin.on("fix").land(ogv.create("new", "new\n"), message="work")
admin.submit("fix")
arrive()
is_open = lab.until(lambda: admin.latest() and admin.branch("fix").status == "open", 3)
verdict(not rules and not is_open, "rules:", rules, "the merged branch is open:", is_open)
