"""Bob's copy has no Git repository. He syncs Ada's work. Then older files come back: an editor saves its stale buffer, with an
edit, and a backup is restored.
Wrong: his next land takes her work out of the tree.
Right: it is refused, and names each. What he names lands, and so do ordinary edits of her lines and steps back from his own."""

from desk import *

ada, copy, OLD = up(), ROOT / "copy", numbers(12)
BACK = {
    "buffer": OLD.replace("<1>", "bob"),
    "buffer-with-crlf": OLD.replace("<1>", "bob").replace("\n", "\r\n"),
    "buffer-edited-at-her-line": OLD + "bob\n",
    "backup": OLD,
    "after-his-own-land": OLD,
    "binary": "\0old",
    "deleted": "gone\n",
}
create(ada, dict.fromkeys([*BACK, "ordinary", "own"], OLD) | {it: BACK[it] for it in ("binary", "deleted")})
new_key("bob")
cli("clone", os.environ["OGV_URL"], copy, who="bob")
ada.land(ada.read("deleted").delete(), message="Remove")
for step in range(6):
    texts = (it for it in [*BACK, "ordinary"] if it not in ("binary", "deleted"))
    edits = (ada.read(it).write(OLD.replace("<6>", "ada") + "more\n" * (step + 1)) for it in texts)
    ada.land(*edits, ada.read("binary").write(f"\0new {step}"), message="Fix")
    cli("sync", cwd=copy)
put(copy / "after-his-own-land", "bob\n" + (copy / "backup").read_text()), put(copy / "own", OLD + "debug\n")
cli("land", "-m", "Own", cwd=copy)
before = tree(ada)
for path, text in BACK.items():
    put(copy / path, text)
said = execute("land", "-m", "Work", cwd=copy).stderr
missed = [path for path in BACK if f'"{path}"' not in said]
(missed or tree(ada) != before) and verdict(False, missed, said)

meant = execute("land", "-m", "Meant", *BACK, cwd=copy)
(meant.returncode or "takes back" not in meant.stderr) and verdict(False, meant)
statuses = []
for own in OLD + "debug\n", OLD:
    put(copy / "backup", own), put(copy / "own", own)
    put(copy / "ordinary", before["ordinary"].replace("ada", "reworded"))
    statuses.append(run("land", "-m", "Ordinary", cwd=copy))
verdict(not any(it[0] for it in statuses) and tree(ada)["own"] == OLD, statuses)
