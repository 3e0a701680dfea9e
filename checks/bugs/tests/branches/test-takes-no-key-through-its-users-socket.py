"""The queue's user has a daemon that reads files for its callers, as Docker's does for a mount. Here it is a stand-in. A branch's test
asks it for the key file, and leaves that in a cache. Its author records a pass with it for a broken branch, and submits that.
Right: the test cannot reach the socket, so that branch is not merged. `CONTROL=1`: the test reads the file by itself."""

import threading

from desk import *

ada = up()
create(ada, {"src/check.sh": "! test -e src/broken\n"})
key, dan = new_key("ci", "--agent"), agent(ada, "dan")
cli("protect", "src", "--test", "unit", "--tester", "ci")
(ROOT / "run").mkdir(0o700)
daemon = socket.socket(socket.AF_UNIX)
daemon.bind(f"{ROOT}/run/daemon.sock"), daemon.listen()


def serve():
    for caller, _ in iter(daemon.accept, None):
        with caller:
            caller.sendall(key.read_bytes())


def offer(name, change):
    dan.latest(), dan.start_branch(name)
    dan.on(name).land(change(dan.on(name)), message=name)
    cli("approve", name)


threading.Thread(target=serve, daemon=True).start()
ASK = f"import socket; it = socket.socket(socket.AF_UNIX); it.connect('{ROOT}/run/daemon.sock'); print(it.recv(999).decode())"
take = f"cat {key}" if CONTROL else f'{os.path.realpath(sys.executable)} -c "{ASK}"'
offer("first", lambda on: on.read("src/check.sh").write(f"umask 077; {take} >{SIGNALS}/taken.key; exit 1\n"))
allowed = (ALLOW_SIGNALS, f"--allow-read={sys.base_prefix}")
cli("--key", key, "queue", "--once", "--as", "unit", *allowed, "--", "sh", "src/check.sh")["failed"] or unset("no test has run")

offer("second", lambda on: ogv.create("src/broken", "x\n"))
run("test", "second", "--as", "unit", "--", "true", env={"OGV_KEY": f"{SIGNALS}/taken.key"})
status, _ = run("submit", "second", who="dan")
verdict("src/broken" not in tree(ada), f"submit exits with {status}; main has", list(tree(ada)))
