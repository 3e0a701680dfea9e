"""On a branch, Bob's change to `docs/a` and `src/b` is held in `docs/a`. The scribe, who may only write `docs`, keeps its own side.
Wrong: it cannot decide its own file, as the key "may not change src/b". Or half of Bob's change stays, unasked.
Right: the refusal names the rest, and the scribe keeps its side by giving the file. CONTROL=1: Bob changes only `docs/a`."""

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
    if CONTROL or error.code != "ambiguous" or "src/b" not in str(error):
        verdict(False, error)
    scribe.decide(scribe.conflicts()[0], content="scribe\n")
else:
    CONTROL or verdict(False, "half of the change stays")
verdict(not scribe.conflicts() and tree(scribe)["docs/a"] == "scribe\n")
