# Regional. A running program's key expires and is renewed. Another region is then lost. Its next write must land. CONTROL=1: no region is lost.
from clusterlab import *

c = Cluster("--nodes", "3", "--placement", "regional"); c.fill({"f": "old\n"}); c.key("bot", "--expires", "15s"); began = time.time()
bot = c.client("bot", timeout=12); bot.latest(); time.sleep(max(0, began + 16 - time.time()))
renew_key("bot", "--url", c.url())
CONTROL or c.kill("north-1"); time.sleep(1)
try: verdict(bot.land(bot.read("f").append("bot\n"), message="next").saved)
except ogv.Error as error: verdict(False, error.code, error)
