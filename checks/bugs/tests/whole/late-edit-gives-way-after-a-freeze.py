"""Input: regional placement with three seats in a region, and no cut. A program posts edits to west-1, which freezes among them. Ada (east) lands
her own edit in each file where the program's has not appeared. Four seconds later the node wakes.
Without the fix: an edit that it had checked, and not yet passed on, is saved with no new check. It pushes Ada's out of the tree.
Right: Lasting. Her edits are put back. CONTROL=1: the node freezes before the posts."""

from clusterlab import *

c = Cluster("--nodes", "6", "--regions", "2", "--placement", "regional")
ROUNDS, FILES = 4, 60
c.fill({f"{r}/{n}": "old\n" for r in range(ROUNDS) for n in range(FILES)})
ada, bot = c.client("ada"), Http(c, "bot", "west-1")
for r in range(ROUNDS):
    posts = [(bot.connect(30), bot.draft({f"{r}/{n}": "bot\n"})) for n in range(FILES)]
    for connection, _ in posts:
        bot.request(connection, "/v1/welcome")
        connection.getresponse().read()
    if CONTROL:
        c.signal(signal.SIGSTOP, "west-1")
        threads = Path(f"/proc/{c.nodes['west-1']['pid']}/task")
        until(lambda: all("(stopped)" in it.read_text() for it in threads.glob("*/status")), 5, 0.01)
    for connection, body in posts:
        bot.request(connection, "/v1/operations", body)
    c.signal(signal.SIGSTOP, "west-1")
    time.sleep(1)  # What has left the node arrives.
    ada.latest()
    untouched = [file for file in ada.read_many([f"{r}/{n}" for n in range(FILES)]) if file.text == "old\n"]
    landed = [file.path for file in untouched if not ada.land(file.write("ada\n"), message="ada").held]
    time.sleep(4)  # Well past the two seconds in which edits may race.
    c.signal(signal.SIGCONT, "west-1")
    until(c.is_ready, 30)
    time.sleep(2)  # What the node had is saved.
    displaced = lambda: (now := tree(ada)) and [path for path in landed if now[path] != "ada\n"]
    if not until(lambda: not displaced(), 5):
        verdict(False, f"in round {r}, {len(displaced())} of Ada's {len(landed)} edits stay displaced")
verdict(True, "no edit stays displaced")
