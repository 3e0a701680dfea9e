# Input: two of three seats start, and later the third. It is killed as soon as all are ready, and is to be replaced.
# Right: that needs no force. CONTROL=1 kills it some seconds later.
from storelab import *

c = Cluster(start=False)
for attempt in range(2 if CONTROL else 10):
    c.start("east-1", "west-1")
    time.sleep(1 + 0.07 * attempt)  # Each attempt tries another offset.
    c.start("north-1")
    until(lambda: all(c.health(node) == "ready" for node in c.names), 60, 0.002) or unset("it did not start")
    CONTROL and let_seats_meet()
    c.kill("north-1")
    (c.port["north-1"],) = free_ports(1)
    status, answer = c.admin("replace", "north-1", f"127.0.0.1:{c.port['north-1']}", "--timeout", 10)
    status and verdict(False, attempt, answer)
    c.start("north-1")
    c.wait_ready() or unset("the new machine did not start")
    c.kill(*c.names)
verdict(True)
