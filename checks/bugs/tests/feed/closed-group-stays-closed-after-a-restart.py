"""A group is retired while all its seats run. Then all three are killed, and only one is started again.
Wrong: no change to several files lands. Right: it lands, as that seat still knows that the group saves nothing more."""

from storelab import *

c, seats = Cluster(2), ("east-2", "west-2", "north-2")
bot = Http(c, "bot", "east-2")
"error" in bot("operations", {"operations": bot.draft(create=[{"path": "a", "text": "a\n"}])}) and unset(
    "no file"
)
let_seats_meet()
cli("cluster", "retire", c.dir, "--group", "1", "--timeout", "60")
until(Path(c.data("east-2"), "packs/closed").exists, 60)
c.kill(*seats)
c.start("east-2")
try:
    ada = c.client("ada", timeout=60)
    ada.land(ada.read("a").write("A\n"), ogv.create("b", "B\n"), message="Both")
except ogv.Error as error:
    verdict(False, error)
verdict(ada.read("b").text == "B\n")
