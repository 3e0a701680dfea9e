"""Ada's agent brings her lines into a protected path, by a pick, a move, an undo or a pick that it calls an undo, and she approves.
Wrong: that counts, so no second person has seen them. Right: it does not. It still counts if someone else has brought
them, or if they only move within the path."""

from clusterlab import *

c = Cluster(*ONE)
os.environ["OGV_URL"] = c.url()
ada, bob = c.client("ada"), c.client("bob")
bot = ogv.connect(key=new_key("bot", "--agent", who="ada"))
for path in "outside", "src/inside", "src/old":
    ada.land(ogv.create(path, f"{path}\n" + numbers(8)), message="Add")
rewrite = bot.land(bot.read("src/old").write("new\n"), message="Rewrite").op
cli("protect", "src"), ada.start_branch("draft")
draft = lambda path: ada.on("draft").land(ogv.create(path, "by ada\n"), message="Add").op
ways = {
    "picked": (bot, lambda on: on.pick(draft("src/a"))),
    "moved-in": (bot, lambda on: on.land(on.read("outside").move("src/b"), message="Move")),
    "picked-by-bob": (bob, lambda on: on.pick(draft("src/c"))),
    "reordered": (bot, lambda on: on.land(on.read("src/inside").write(numbers(8) + "src/inside\n"), message="Move")),
    "undone": (bot, lambda on: on.undo(rewrite)),
    "labelled": (bot, lambda _: cli("pick", draft("src/d"), "--branch", "labelled", "--label", "ogv.kind=reversal", who="bot")),
}
refused = []
for name, (who, work) in ways.items():
    who.latest(), who.start_branch(name), work(who.on(name)), ada.approve(name)
    needs, (status, said) = cli("branch", name)["needs"], run("submit", name)
    if [it["kind"] for it in needs] != ["approval"] * status:
        verdict(False, name, needs, said)
    if status:
        refused.append(name), bob.approve(name), cli("submit", name)
verdict(refused == ["picked", "moved-in", "undone", "labelled"], refused)
