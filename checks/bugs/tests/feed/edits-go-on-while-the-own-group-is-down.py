"""Input: `regional` placement, nine nodes, no cut. Two of east's three seats crash. A program posts an edit to the third.
Without the fix: `no_majority`, for as long as they are down. Release 0.2.0 saved it in another region's group.
Right: "A group has no majority: other groups take the writes" (operating.md)."""

from clusterlab import *

c = Cluster("--nodes", "9", "--placement", "regional")
c.fill({"f": "old\n"})
bot = Http(c, "bot", "east-1")
post = bot.draft({"f": "new\n"})
c.kill(*(["east-2"] if CONTROL else ["east-2", "east-3"]))
until(lambda: CONTROL or bot("latest").get("complete") is False, 30) or unset("the group is still heard")
answers = []
is_saved = until(
    lambda: answers.append(bot("operations", post, wait=8)) or "error" not in answers[-1], 20, 0.5
)
verdict(is_saved, f"after {len(answers)} tries: {answers[-1]}")
