"""Git moves a line of a list twice. Ada adds an entry, which is exported. An import brings the moves, or holds one. Git merges the
export, takes its order, and is imported again. There is a list for each line, each two places of it, and each place of the entry.
Wrong: a line is gone or doubled, though every version has it once. Right: each is there once. `CONTROL=1` moves nothing."""

from itertools import product

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)
lists = {"".join(map(str, it)) + ".txt": it for it in product(range(4), range(4), range(4), range(5))}


def commit(files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "--allow-empty", "-qm", "Commit")


def moved(line, to):
    lines = ["a\n", "b\n", "c\n", "d\n"]
    CONTROL or lines.insert(to, lines.pop(line))
    return "".join(lines)


commit({".ogvrules": "*.txt=all\n"} | dict.fromkeys(lists, moved(0, 0))), cli("git", "import", G)
commit({path: moved(it[0], it[1]) for path, it in lists.items()})
ada = ogv.connect(key=key("ada"))
ada.land(*(ada.read(path).splice(it[3], it[3], "ada\n") for path, it in lists.items()), message="Entry")
exported = {path: ada.read(path).text for path in lists}
cli("git", "export", G)
commit({path: moved(it[0], it[2]) for path, it in lists.items()}), cli("git", "import", G)
git(G, "merge", "-s", "ours", "--no-ff", "--no-commit", "ogv"), commit(exported)
cli("git", "import", G), ada.latest()
now = {path: ada.read(path).text.split() for path in lists}
wrong = {path: lines for path, lines in now.items() if sorted(lines) != ["a", "ada", "b", "c", "d"]}
verdict(not wrong, len(wrong), wrong)
