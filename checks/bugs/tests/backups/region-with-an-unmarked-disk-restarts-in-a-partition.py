"""With `regional` placement, a node of north gets a new disk, which nobody marks. Files land. North then restarts without the others.
Wrong: all its nodes stay `starting`, with no alarm. Right: they serve what they had, and take writes."""

from storelab import *

c = Cluster(each=3, placement="regional")
north, files = c.names[6:], {f"file-{n}": "text\n" for n in range(18)}
c.kill("north-1")
shutil.rmtree(c.data("north-1"))
c.start("north-1")
c.wait_ready() or unset("it did not catch up")
for node, path in zip(2 * c.names, files):
    ogv.connect(c.url(node)).land(ogv.create(path, files[path]), message="Add")
until_healed(ogv.connect(c.url("north-1")))

c.kill(*c.names)
c.start(*north)
c.wait_ready(*north) or verdict(False, [c.health(node) for node in north], c.alarms())
ada = ogv.connect(c.url("north-1"))
ada.land(ogv.create("last", "text\n"), message="Add")
until(lambda: ada.latest() and len(in_reach(ada).ls()) > len(files), 30)
paths = {entry.path for entry in in_reach(ada).ls()}
verdict(paths == {*files, "last"}, paths)
