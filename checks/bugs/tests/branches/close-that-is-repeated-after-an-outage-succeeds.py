"""The link to the node breaks at each answer of a `close_branch` in turn. When it is back, the program repeats the call.
Wrong: for the last few answers, the repeat of a retryable call is refused, with the advice to start the branch again.
Right: a sound request fails only retryably, and succeeds after the fault, as `submit` and `start_branch` do.
CONTROL=1 submits in place of closing.
"""

from wires import *

ada, relay = up(), Relay()
bob = agent(ada, "bob", relay.url, timeout=1)


def is_served():
    with contextlib.suppress(ogv.Error):
        return bob.latest()


def ending(name):
    """Its error, if any."""
    try:
        (bob.submit if CONTROL else bob.close_branch)(name)
    except ogv.Error as error:
        return error


def break_link(_):
    if next(passes, None) is None:
        relay.drop()
        raise OSError


for answers in range(9):
    name = ada.start_branch(f"b{answers}").name
    ada.on(name).land(ogv.create(name, "x\n"), message="Work")
    until(is_served, 60)
    passes, relay.before_answer = iter(range(answers)), break_link
    first = error = ending(name)
    relay.before_answer = lambda _: None
    while error and error.retryable:
        error = ending(name)
    if error:
        verdict(False, f"after {answers} answers:", first.code, "and then", error.code, error)
verdict(True)
