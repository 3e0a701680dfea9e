"""Bob watches his edits. A held change of two files, and then a held move, are each kept over a new file of his.
Wrong: no notice is pushed to him. Right: he hears of both rivals and both removals, and not of a plain delete."""

import threading

from desk import *

ada = up()
create(ada, {"other": "o\n", "moved": "m\n"})
ann, bob, heard = agent(ada, "ann"), agent(ada, "bob"), set()
changes = [ogv.create("first", "ann\n"), ann.read("other").append("ann\n")], [ann.read("moved").move("second")]
signed = [ann.sign(*it, message="Ann") for it in changes]
since = create(bob, dict.fromkeys(["plain", "first", "second"], "bob\n")).token
held = list(map(ann.send, signed))


def listen():
    for update in bob.watch(mine=True, after=since):
        heard.update((it.happened, it.path) for it in update.notices)


threading.Thread(target=listen, daemon=True).start()
until(lambda: len(heard) == 2, 20) or verdict(False, "of the two rivals, Bob has heard", heard)
ada.latest(), ada.land(ada.read("plain").delete(), message="Delete")
for it in held:
    ada.decide(ada.conflict(it.conflicts[0]), keep="ann")
removed = lambda: {path for what, path in heard.copy() if what == "removed"}
verdict(until(lambda: removed() == {"first", "second"}, 20), heard)
