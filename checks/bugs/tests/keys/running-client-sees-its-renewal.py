# Input: a Python agent is connected with a key that expires. Before it does, an admin grants its public half again for an hour.
# The bug was: the agent goes on reading, but each write gets the final error "the key has expired; ask for a new one", as it still signs under the old grant.
# Right: the write lands, as it does from a new connection. CONTROL=1 connects again after the renewal.
import ogv
from single import *

serve()
fill({"a.txt": "one\n"})
bot, began = key("bot", "--agent", "--expires", "15s"), time.time()
agent = ogv.connect(key=bot)
cli("key", "grant", json.loads(bot.read_text())["public"], "--name", "bot", "--agent", "--expires", "1h")
time.sleep(max(0, began + 15.5 - time.time()))
if CONTROL:
    agent = ogv.connect(key=bot)
file = agent.read("a.txt")
try:
    verdict(not agent.land(file.append("two\n"), message="two").held, "landed")
except ogv.Error as error:
    verdict(False, f"the read worked, and the write gave {error.code}: {error}")
