"""On a branch, Bob's change to `docs/a` and `src/b` is held in `docs/a`. The scribe, who may only write `docs`, keeps its own side.
Wrong: that is refused, as the key "may not change src/b", which the conflict does not name.
Right: its side is kept, and the result lists what it had to leave. CONTROL=1: Bob changes only `docs/a`."""

from desk import *

ada = up()
create(ada, {"docs/a": "old\n", "src/b": "old\n"})
ada.start_branch("work")
ada.new_key(f"{ROOT}/scribe.key", name="scribe", write=["docs"])
scribe, bob = ada.with_key(f"{ROOT}/scribe.key").on("work"), agent(ada, "bob").on("work")
edits = [file.write("bob\n") for file in bob.read_many(["docs/a"] if CONTROL else ["docs/a", "src/b"])]
scribe.land(scribe.read("docs/a").write("scribe\n"), message="Write")
bob.latest()
need(bob.land(*edits, message="His").held, "Bob's change is not held")
scribe.latest()
try:
    scribe.decide(scribe.conflicts()[0], keep="scribe")
except ogv.Error as error:
    verdict(False, error)
verdict(not scribe.conflicts() and tree(scribe)["docs/a"] == "scribe\n")
