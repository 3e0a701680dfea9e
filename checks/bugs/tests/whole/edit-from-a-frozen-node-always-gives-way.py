"""Input: global placement, and no cut. A program posts edits to west-1, which freezes among them. Ada (east) lands
her own edit in each file where the program's has not appeared. Four seconds later the node wakes.
Without the fix: other nodes hold most of the late edits. Now and then one is not seen as late, and Ada's stays out of the tree.
Right: within ten seconds all her edits are back. CONTROL=1: the node freezes before the posts."""

from clusterlab import *

c = Cluster("--nodes", "6", "--regions", "2")
ROUNDS, FILES = 12, 60
c.fill({f"{r}/{n}": "old\n" for r in range(ROUNDS) for n in range(2 * FILES)})
ada, bot = c.client("ada"), Http(c, "bot", "west-1")
for r in range(ROUNDS):
    posts = [(bot.connect(30), bot.draft({f"{r}/{n}": "bot\n"})) for n in range(2 * FILES)]
    for connection, _ in posts:
        bot.request(connection, "/v1/welcome")
        connection.getresponse().read()
    if CONTROL:
        c.signal(signal.SIGSTOP, "west-1")
        threads = Path(f"/proc/{c.nodes['west-1']['pid']}/task")
        until(lambda: all("(stopped)" in it.read_text() for it in threads.glob("*/status")), 5, 0.01)
    for connection, body in posts[:FILES]:
        bot.request(connection, "/v1/operations", body)
    c.signal(signal.SIGSTOP, "west-1")
    time.sleep(1)  # What has left the node arrives.
    ada.latest()
    untouched = [file for file in ada.read_many([f"{r}/{n}" for n in range(FILES)]) if file.text == "old\n"]
    landed = [file.path for file in untouched if not ada.land(file.write("ada\n"), message="ada").held]
    for connection, body in posts[FILES:]:  # Edits of other files wait for it.
        bot.request(connection, "/v1/operations", body)
    time.sleep(4)  # Well past the two seconds in which edits may race.
    c.signal(signal.SIGCONT, "west-1")
    until(c.is_ready, 30)
    out = lambda: (now := tree(ada)) and [path for path in landed if now[path] != "ada\n"]
    at_first = until(out, 2)
    until(lambda: not out(), 10)  # Other nodes may hold the late edits.
    displaced = out()
    print(f"round {r}: {len(at_first)} displaced at first, {len(displaced)} for good")
    if displaced:
        verdict(False, f"in round {r}, {len(displaced)} of Ada's {len(landed)} edits were displaced")
verdict(True, "no edit was displaced")
