# Bob reads lib/a, and Ada moves lib to pkg. Bob reads docs/x, which she has edited since, and creates lib/new. CONTROL=1 leaves out that read.
from single import *

serve()
ada, bob = ogv.connect(), ogv.connect(key=str(key("bob")))
ada.land(*(ogv.create(path, numbers(9)) for path in ("lib/a", "lib/b", "docs/x")), message="Start")
bob.latest()
bob.read("lib/a")
ada.land(ogv.move_directory("lib", "pkg"), message="Rename")
ada.land(ada.read("docs/x").append("more\n"), message="Edit")
CONTROL or until(lambda: "more" in bob.read("docs/x").text, 30) or unset("Bob does not see the edit")
landed = bob.land(ogv.create("lib/new", "new\n"), message="Add")
ada.latest()
got = [it.path for it in ada.ls()]
verdict("pkg/new" in got or landed.held, got, landed)
