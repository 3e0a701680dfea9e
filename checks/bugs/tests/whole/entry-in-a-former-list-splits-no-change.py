"""Input: `.ogvrules` names a list. Ada deletes it, archives it under another name with a heading, or puts a binary file in its place. Bob has not seen that, and lands
an entry at its top with an edit of `code`: from a working copy, from Python, signed beforehand, and over HTTP.
Without the fix: the edit of `code` is in the tree, and only the entry waits, for good.
Right: his change is held whole, and a drop leaves none of it. If the list has only moved, with a heading or not, it lands whole. CONTROL=1: no rule."""

from single import *

serve()
repo, web, wrong = ogv.connect(), Http(os.environ["OGV_URL"]), {}
bob = repo.with_key(key("bob"))
repo.land(ogv.create(".ogvrules", "# none\n" if CONTROL else "LIST=all\n"), message="Rules")
for via in "copy", "python", "stored", "http":
    for way in "delete", "archive", "binary", "move":
        top = f"{via}-{way}"
        paths, text = [f"{top}/LIST", f"{top}/code"], "bob\n" + numbers(5)
        repo.land(*(ogv.create(path, numbers(5)) for path in paths), message="Start")
        copy = via == "copy" and clone(top, "--only", top, "--key", ROOT / "bob.key")
        at = bob.latest()
        edits = [file.write(text) for file in bob.read_many(paths)]
        stored = via == "stored" and bytes(bob.sign(*edits, message="Bob"))
        old = repo.read(paths[0])
        release = {
            "delete": [old.delete()],
            "archive": [old.move(f"{top}/OLD"), old.write("# 1.0\n" + old.text)],
            "binary": [old.delete(), ogv.create(old.path, b"a\n\0b")],
            "move": [old.move(f"{top}/OLD")],
        }
        repo.land(*release[way], message="Release")
        if copy:
            for path in paths:
                put(copy / path, text)
            cli("land", "-m", "Bob", cwd=copy)
        elif stored:
            bob.send(ogv.Change(stored))
        elif via == "python":
            bob.land(*edits, message="Bob")
        else:
            web.land({"message": "Bob", "change": [{"path": path, "at": at, "text": text} for path in paths]})
        repo.latest()
        his = lambda: [file.path for file in repo.checkout(top) if "bob" in file.text]
        landed, conflicts = his(), list(repo.conflicts(top))
        kinds = [conflict.kind for conflict in conflicts]
        if (len(landed), kinds) != ((2, []) if way == "move" or way == "archive" and not CONTROL else (0, ["held_change"])):
            wrong[top] = landed, kinds
        elif conflicts:
            repo.decide(conflicts[0], drop=True)
            if his() or list(repo.conflicts(top)):
                wrong[top] = "dropped", his()
verdict(not wrong, wrong)
