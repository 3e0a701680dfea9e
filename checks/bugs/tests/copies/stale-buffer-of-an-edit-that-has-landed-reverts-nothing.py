"""Bob saves an edit. A sync merges Ada's into it, and he lands. His editor then saves its buffer again, perhaps with more in it.
Right: that is refused, and Ada's edit stays. Further edits of the merged file land. CONTROL=1: the editor has reloaded."""

from desk import *

ada, OLD = up(), numbers(20)
ADAS = {"adds": OLD.replace("<3>\n", "<3>\nAda's\n"), "removes": OLD.replace("<3>\n", "")}
cases = [(f"{name}{len(more)}", hers, more) for name, hers in ADAS.items() for more in ("", "More\n")]
create(ada, {name: OLD for name, *_ in cases})
new_key("bob"), cli("clone", os.environ["OGV_URL"], copy := ROOT / "copy", who="bob")
edit = lambda text: text.replace("<12>\n", "<12>\nBob's\n")
for name, hers, more in cases:
    put(copy / name, edit(OLD))
    ada.latest(), ada.land(ada.read(name).write(hers), message="Fix")
    cli("sync", cwd=copy), cli("land", "-m", "Mine", cwd=copy)
    put(copy / name, edit(hers if CONTROL else OLD) + more)
    said = run("land", "-m", "More", cwd=copy)
    tree(ada)[name].startswith(edit(hers)) or verdict(False, name, said, tree(ada)[name])
    put(copy / name, hers + "Last\n")
    said = run("land", "-m", "Other", cwd=copy)
    tree(ada)[name] == hers + "Last\n" or verdict(False, name, "a sound edit did not land", said)
verdict(True)
