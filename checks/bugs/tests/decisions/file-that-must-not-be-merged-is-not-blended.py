"""A project comes from Git, whose `.gitattributes` say that some generated indexes are never to be merged. Two agents each generate them anew.
Right: the second is held and told to generate it again, and lines that stay keep their author. Without an attribute for text in a directory, the tree is just Git's."""

from desk import *

index = lambda *more: "".join(f"{name}\n" for name in sorted([*"cdefghijklmnop", *more]))
FILES = ["minus.txt", "driver.txt", "macro.txt", "deep/nested.txt", "both.txt"]
git(ROOT, "init", "-q", "-b", "main", "g")
put("g/.gitattributes", "minus.txt -merge\ndriver.txt merge=binary\n/macro.txt binary\nboth.txt -merge\n")
put("g/deep/.gitattributes", "*.png binary\n"), put("g/deep/a.png", b"\x89PNG\0")
for path in [*FILES, "plain.txt"]:
    put(f"g/{path}", index())
commit = lambda: (git("g", "add", "-A"), git("g", "commit", "-qm", "Work"), cli("git", "import", "g"))
ada = up()
commit()
wrong = [it.path for it in ada.latest() and ada.ls() if it.path == ".ogvrules"]
put("g/deep/.gitattributes", "*.png binary\n*.txt -merge\n"), commit()
for name in ("ann", "bob"):
    cli("clone", os.environ["OGV_URL"], name, "--key", new_key(name, "--agent"))
for path in [*FILES, "plain.txt"]:
    put(f"ann/{path}", index("a")), cli("land", "-m", "Index a", cwd=ROOT / "ann")
    put(f"bob/{path}", index("z"))
    if path == "both.txt":
        # The second is Git.
        put(f"bob/{path}", index()), put(f"g/{path}", index("z")), commit()
    else:
        said = execute("land", "-m", "Index z", cwd=ROOT / "bob")
        wrong += [said] * (("generate it again" in said.stdout + said.stderr) != (path in FILES))
    now, authors = tree(ada)[path], [line.author for line in ada.blame(path)]
    right = (index("a"), 1, ["ann"] + ["Gil"] * 14) if path in FILES else (index("a", "z"), 0, authors)
    got = now, len(ada.conflicts(path)), [it.split()[0] for it in authors]
    wrong += [(path, got)] * (got != right)
verdict(not wrong, *wrong)
