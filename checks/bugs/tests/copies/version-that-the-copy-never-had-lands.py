"""In a new clone, Bob takes the last edit of one file back by hand. In another he runs a formatter, which happens to give a version
from before the clone. Right: both land unnamed, as no older file has come back."""

from desk import *

ada, FILES = up(), {"reverted": numbers(9), "formatted": "a = 1\nb = 2\n"}
create(ada, FILES)
ada.land(ada.read("reverted").append("debug\n"), ada.read("formatted").replace("b = 2", "b=2"), message="Hurry")
new_key("bob"), cli("clone", os.environ["OGV_URL"], "copy", who="bob")
for path, text in FILES.items():
    put(f"copy/{path}", text)
said = run("land", "-m", "Tidy up", cwd=ROOT / "copy")
ada.latest()
verdict(said[0] == 0 and tree(ada) == FILES, said)
