"""A queue's command is `timeout 600 sh check`. The test starts a small server in the background, which serves the tree's
`answer`, and then asks it. Like many tests, it leaves the end of that server to whoever kills its process group.
A sound branch is tested and merged. Then a branch that breaks `answer` is approved.

Wrong: the first test's server outlives its test, and the queue too. The second test gets its answer from that, so the
broken branch passes and is merged, and main fails its test. The command is put in a group that another process leads,
so its usual `setpgid(0, 0)`, which would change nothing for a leader, takes it and all its children out of that group.
Right: nothing of the first test is left, and the broken branch fails.
CONTROL=1: the command has no `timeout`.
"""

# Known issue: If the queue's command uses `timeout`, a test's background processes survive it and can make a later broken branch pass. [wrong answer]

from single import *

serve()
(port,) = free_ports(1)
SERVER = f"""import socket
answer, door = open("answer", "rb").read(), socket.create_server(("127.0.0.1", {port}))
door.settimeout(100)
while True:
    with door.accept()[0] as caller:
        caller.send(answer)
"""
ASK = f"""import socket, sys, time
for _ in range(300):
    try:
        sys.exit(socket.create_connection(("127.0.0.1", {port})).recv(9) != b"42\\n")
    except OSError:
        time.sleep(0.1)
sys.exit(1)
"""
check = f"{sys.executable} server.py &\n{sys.executable} ask.py\n"
fill({"answer": "42\n", "server.py": SERVER, "ask.py": ASK, "check": check})
ada, ci = ogv.connect(key=key("ada")), key("ci", "--agent")
cli("protect", "answer", "notes", "--test", "unit", "--tester", "ci")
command = [*([] if CONTROL else ["timeout", "600"]), "sh", "check"]
queue = lambda: cli("--key", ci, "queue", "--once", "--as", "unit", "--", *command)

ada.start_branch("sound"), ada.on("sound").land(ogv.create("notes", "a\n"), message="Add")
cli("approve", "sound")
queue()["merged"] or unset("the sound branch was not merged")
is_left = not until(lambda: not is_listening(port), 5, 0.5)

ada.start_branch("broken")
ada.on("broken").land(ada.on("broken").read("answer").replace("42", "41"), message="Break")
cli("approve", "broken")
merged = [it["name"] for it in queue()["merged"]]
verdict(
    not is_left and not merged,
    f"the first test's server outlived its queue: {is_left}; then merged: {merged};",
    f"main's answer: {run('cat', 'answer').stdout!r}",
)
