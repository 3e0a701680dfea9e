"""An operation that is saved is acknowledged again, and one that is refused for good is in no tree (requests.md).
Steps: a node has 512 MiB. A file grows by large edits until one is refused, and the later ones are sent twice, as after a lost answer.
Wrong: the last edit that fits lands, and its repeat is refused for good. Right: both get the same answer. CONTROL=1 sends each once."""

from stress import *

up(None, "--memory-mib", "512")
repo = ogv.connect(timeout=120)
repo.land(ogv.create("f", "first\n"), message="Add")


def answer(change):
    try:
        return repo.send(change).op
    except ogv.Error as error:
        error.retryable and unset(error)
        return error.code


for turn in range(32):
    change = repo.sign(repo.read("f", 0, 1).splice(1, 1, "\n" * 1_000_000), message="Grow")
    if (first := answer(change)) == "too_large":
        break
    if turn > 20 and not CONTROL and (again := answer(change)) != first:
        verdict(False, f"it landed as {first}, and its repeat gives {again}")
verdict(True)
