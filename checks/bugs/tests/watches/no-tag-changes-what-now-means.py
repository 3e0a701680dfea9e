"""An agent runs `ogv tag now`. Main then changes.
Wrong: for everyone and for good, `--at now` is the old tree, so `ogv tag v2 --at now` names that too.
Right: `--at now` is the newest, if need be because the tag was refused. `CONTROL=1` calls the tag `mine`."""

# Known issue: Creating a tag named `now` makes `--at now` mean that old tree, permanently and for everyone. [wrong answer]

from desk import *

ada = up()
create(ada, {"VERSION": "1\n"})
new_key("helper", "--agent")
print(run("tag", "mine" if CONTROL else "now", who="helper"))
ada.land(ada.read("VERSION").replace("1", "2"), message="Raise the version")
cli("tag", "v2", "--at", "now")
texts = {cut: cli("cat", "VERSION", "--at", cut)["text"] for cut in ("now", "v2")}
verdict(set(texts.values()) == {"2\n"}, texts)
