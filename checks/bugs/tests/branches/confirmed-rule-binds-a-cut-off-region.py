"""Two `regional` regions are parted. `ogv protect src` exits with 0 in the first. Ada then edits `src/app` on main in the second.
Wrong: after the heal her unreviewed line is in the protected path. Right: it is not, or `protect` did not report success.
CONTROL=1: there is no partition."""

from lab import *

confine()
nodes = cluster_up("c", "--nodes", "2", "--regions", "2", "--placement", "regional")
east, west = nodes[0], nodes[-1]
os.environ["OGV_URL"] = east["url"]
admin = ogv.connect(east["url"], key=ROOT / "home/key.json")
admin.land(ogv.create("src/app", "old\n"), message="Start")
ada = ogv.connect(west["url"], key=new_key("ada"))
until_healed(admin, ada)
file = ada.read("src/app")
if not CONTROL:
    cli("cluster", "cut", ROOT / "c", west["name"].split("-")[0])
    until_apart(admin, ada)
done = execute("protect", "src")
CONTROL and until(lambda: ada.latest() and ada.rules(), 10)
try:
    said = ada.land(file.write("unreviewed\n"), message="Direct")
except (ogv.Error, ValueError) as error:
    said = repr(error)
CONTROL or cli("cluster", "heal", ROOT / "c")
until_healed(admin, ada)
text = admin.read("src/app").text
verdict(done.returncode or text == "old\n", "protect:", done.returncode, done.stdout, done.stderr, "land:", said, repr(text))
