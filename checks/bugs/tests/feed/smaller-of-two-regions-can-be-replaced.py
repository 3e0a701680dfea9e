# Input: `regional` placement on two regions, of 3 and 6 machines. The small one is destroyed. The admin follows "A region, with regional placement".
# Without the fix: `cluster replace` fails with no_majority, although two groups of three are whole. Right: it works, as in 0.2.0.
# CONTROL=1 loses one machine only.
from storelab import *

c = Cluster(each=[3, 6], regions=("east", "west"), placement="regional")
cli("cluster", "rebalance", c.dir, "--drain", "west-1")  # Every group can vote.
c.kill("east-1", *([] if CONTROL else ["east-2", "east-3"]))
status, answer = c.admin("replace", "east-1", f"127.0.0.1:{free_ports(1)[0]}", "--timeout", "15")
verdict(status == 0, f"replace exits {status}: {answer}")
