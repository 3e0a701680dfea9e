"""Two of three regions have been upgraded, and the node of the third is down. Clients of the older release start, or go on.

Wrong: they are told to upgrade, and one that starts is refused for good. Right: they hear that the node is down, and may try again.
"""

from clusterlab import *

c = Cluster("--nodes", "3")
running = c.client("ada", timeout=2)
c.kill("east-1", "north-1"), c.up(env={"OGV_TEST_NEXT_RELEASE": "1"})
until(lambda: c.is_ready(), 60) or unset("the nodes did not get ready")
c.kill("west-1")

errors = [run("ls", "--url", c.url(node))[1]["error"] for node in c.nodes]
errors = [(it["code"], it["message"]) for it in errors]
try:
    unset(f"it was answered: {running.ls()}")
except ogv.Error as error:
    errors.append((error.code, str(error)))
west = c.url("west-1").split("@")[1]
verdict(all(code == "unavailable" and west in text for code, text in errors), *errors)
