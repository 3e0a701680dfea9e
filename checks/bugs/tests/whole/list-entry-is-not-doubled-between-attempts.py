"""Input: Bob lands entries in two lists, just after `.ogvrules` has named them. His client stalls once the claim is saved. A node voids
the claim, and Ada keeps the change. Then Bob's client goes on.
Without the fix: it makes the entries again, in an attempt that stays as a conflict. To keep that doubles them.
Right: each entry is there once, and no conflict is left."""

import ogv
from wires import Relay, agent, thread, until, up, verdict

ada = up()
ada.land(*(ogv.create(path, "start\n") for path in "abcd"), message="start")
relay = Relay()
bob = agent(ada, "bob", relay.url)
bob.latest()
bob.land(*(bob.read(path).append("bob\n") for path in "cd"), message="Read the rules, which name no list yet")
ada.land(ogv.create(".ogvrules", "a=all\nb=all\n"), message="rules")
entries, before = [bob.read(path).append("bob\n") for path in "ab"], ada.latest()


def stall_once_saved(_):
    if ada.latest() != before:
        relay.before_answer = lambda _: None
        relay.answers.clear()
        relay.requests.clear()


relay.before_answer = stall_once_saved
landing = thread(lambda: bob.land(*entries, message="entries"))
held = until(lambda: ada.latest() and [each for each in ada.conflicts() if each.kind == "held_change"])
ada.decide(held[0], keep_all=True)
relay.open()
landing.join()
ada.latest()
left = ada.conflicts()
for conflict in left:
    ada.decide(conflict, keep_all=True)
texts = [ada.read(path).text for path in "ab"]
verdict(texts == ["start\nbob\n"] * 2 and not left, texts, [each.kind for each in left])
