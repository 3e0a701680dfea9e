"""Ada's branch moves a file from `docs` to `src`. A key that may write only `docs` then edits it there.
Wrong: the edit is taken, and then Ada's merge is refused for it. Right: the branch merges. `CONTROL=1` leaves the edit out."""

from clusterlab import *

ada = Cluster(*ONE).as_default().client("ada")
scribe = ogv.connect(key=new_key("scribe", "--agent", "--write", "docs"))


def refusal(deed):
    try:
        deed()
    except ogv.Error as error:
        return f"{error.code}: {error}"


ada.land(ogv.create("docs/a", "line\n"), message="Add")
ada.start_branch("b")
ada.on("b").land(ada.on("b").read("docs/a").move("src/a"), message="Move")
scribe.latest()
edit = scribe.on("b").read("src/a").append("more\n")
kept_out = CONTROL or refusal(lambda: scribe.on("b").land(edit, message="More"))
ada.latest()
if blocked := refusal(lambda: ada.submit("b")):
    "scribe" in blocked or unset(blocked)
    cli("undo", "--author", "scribe", "--branch", "b", who="ada")
    cli("submit", "b", who="ada")
verdict(not blocked, "the edit:", kept_out or "taken", "the merge:", blocked)
