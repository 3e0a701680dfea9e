"""`ogv undo --author bot` says "Landed" and undoes nothing, because an earlier undo of that author lost its answer.

Input: `ogv undo --author bot` is saved, but is interrupted before its answer comes. The bot goes on, and damages another file. The user runs the command again.
Wrong: the old undo is sent again in its place. The status is 0 and `left` is empty, but the bot's new line is still in the tree.
What is right: all that the bot had landed before the command began is taken back, or the result says what is left.
"""

import glob
import time

import ogv
from wires import ROOT, Relay, agent, end, start, until, up, verdict

admin = up()
admin.land(ogv.create("a", "good\n"), ogv.create("b", "good\n"), message="start")
bot, relay = agent(admin, "bot"), Relay()
bot.land(bot.read("a").append("bad\n"), message="first")
is_undone = lambda: admin.latest() and admin.read("a").text == "good\n"
relay.before_answer = lambda _: is_undone() and relay.answers.clear()
first = start("undo", "--author", "bot", "--url", relay.url)
until(lambda: not relay.answers.is_set())
assert glob.glob(f"{ROOT}/home/unconfirmed/*/*")
first.kill()
first.wait()
time.sleep(0.1)
bot.land(bot.read("b").append("bad\n"), message="second")
status, answer, said = end(start("undo", "--author", "bot"))
admin.latest()
text = admin.read("b").text
verdict(
    text == "good\n" or status != 0 or bool(answer["left"]),
    f"status {status}, saved={answer.get('saved')}, left={answer.get('left')}, stderr {said!r}; b is {text!r}",
)
