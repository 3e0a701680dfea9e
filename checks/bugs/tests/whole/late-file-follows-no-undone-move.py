"""Bob lands `src/new`. Between two of his requests Ann moves `src` to `lib`, and between two later ones she moves it back.
Right: his file is in `src` with the others, or is held. CONTROL=1 has her wait for his land before she moves it back."""

import itertools

from wires import *

ann = up()
relay, wrong, turn = Relay(), [], threading.Lock()


def move(top, old, new):
    ann.latest()
    assert not ann.land(ogv.move_directory(f"{top}/{old}", f"{top}/{new}"), message="Move").held


def before_request(_):
    with turn:
        if due := moves.pop(next(count), None):
            move(top, *due)


for first, gap in itertools.product(range(7), range(1, 7)):
    top = f"p{first}-{gap}"
    ann.land(ogv.create(f"{top}/src/a", "a\n"), ogv.create(f"{top}/src/b", "b\n"), message="Start")
    bob = ogv.connect(relay.url)
    bob.ls(top)
    moves, count = {first: ("src", "lib"), -1 if CONTROL else first + gap: ("lib", "src")}, itertools.count()
    relay.before_request = before_request
    bob.land(ogv.create(f"{top}/src/new", "new\n"), message="Add")
    relay.before_request = lambda _: None
    with turn:
        while moves:
            move(top, *moves.pop(next(iter(moves))))
    ann.latest()
    paths = [it.path for it in ann.ls(top)]
    assert f"{top}/src/a" in paths
    if f"{top}/lib/new" in paths and not ann.conflicts(top):
        wrong.append(paths)
verdict(not wrong, f"{len(wrong)} of 42", wrong[:3])
