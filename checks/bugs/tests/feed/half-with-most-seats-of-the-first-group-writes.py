# Input: four regions. Group 0 has its seats in east, west and north. North and south go down.
# Right: east and west, which have two of those three seats, take an edit, as the manual says. CONTROL=1 takes down west and south.
from storelab import *

cluster = Cluster(3, regions=("east", "west", "north", "south"))
seats = {name for name, node in cluster.status().items() if node["group"] == 0}
seats == {"east-1", "west-1", "north-1"} or unset(seats)
ada = cluster.client("ada", timeout=20)
ada.land(ogv.create("f", "1\n"), message="add")
cluster.kill(*(name for name in cluster.names if name.startswith(("west" if CONTROL else "north", "south"))))
time.sleep(2)  # The last word of the other groups grows old.
try:
    verdict(ada.land(ada.read("f").append("2\n"), message="edit").saved)
except ogv.Error as error:
    verdict(False, error)
