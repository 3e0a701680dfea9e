# Input: 5,000 held edits of one line, each built on the last. The last is kept, and that decision is undone.
# Wrong: the undo raises the final error `too_large`, but it is saved and the file has changed. Its read-back did not fit a frame.
# Right: an error that is not retryable saves nothing. A saved change is reported as saved, if need be with `read_back` false.
from stress import *

up()
repo = ogv.connect()
repo.land(ogv.create("state", "one\ntwo\nthree\n"), message="Add")
worker = agent(repo, "worker")
mine = worker.read("state")
repo.land(repo.read("state").replace("two", "rival"), message="Rival")
time.sleep(1)
for n in range(500 if CONTROL else 5000):
    change = worker.sign(mine.splice(1, 2, f"v{n}\n"), message=f"Step {n}")
    mine, last = change.applied_to(mine), worker.send(change)
(conflict,) = worker.conflicts()
decision = worker.decide(conflict, keep=last.op)
before = worker.read("state").text
try:
    worker.undo(decision.op)
except ogv.Error as error:
    repo.latest()
    after = repo.read("state").text
    verdict(
        error.retryable or after == before,
        f"{error.code} (retryable: {error.retryable}), and {before!r} became {after!r}",
    )
verdict(True, "the undo was answered")
