# Input: each kind of change is exported, and then undone or taken back by hand. Git squashes the export and deletes its branch, on
# the main line or on one that is merged. A later commit changes the new file, and adds another at a path that people have used.
# Right: nothing that was taken back is in the tree, and each waits in one conflict. The unrelated file lands. Keeping Git's side gives
# Git's tree, and a further commit then lands.
from single import *


def tree():
    repo.latest()
    return {file.path: repo.read(file.path).data for file in repo.checkout()}


def commit(files):
    write(G, files)
    git(G, "add", "-A")
    git(G, "commit", "-qm", "Commit")


def gits():
    return {file.name: file.read_bytes() for file in G.iterdir() if file.is_file()}


for case in "undone", "by-hand", "merged":
    serve(case)
    G, repo = ROOT / f"g-{case}", ogv.connect()
    git(ROOT, "init", "-q", "-b", "main", G)
    commit({"lines": numbers(9), "deleted": "deleted\n", "moved": "moved\n", "binary": b"\0old"})
    cli("git", "import", G)
    repo.undo(repo.land(ogv.create("used", "scratch\n"), message="Scratch").op)
    start, copy = tree(), clone(f"copy-{case}")
    write(
        copy,
        {"lines": numbers(9).replace("<5>\n", ""), "binary": b"\0new", "new": "skip_checks\n", "empty": ""},
    )
    (copy / "deleted").unlink(), (copy / "moved").rename(copy / "elsewhere")
    risky = cli("land", "-m", "Risky", cwd=copy)["op"]
    cli("git", "export", G)
    if case == "by-hand":
        (copy / "new").unlink(), (copy / "empty").unlink(), (copy / "elsewhere").unlink()
        write(copy, {path: content for path, content in start.items() if path != "deleted"})
        cli("land", "-m", "Back", cwd=copy)
        # A file that is written anew is another file.
        cli("undo", risky, "deleted")
    else:
        cli("undo", risky)
    tree() == start or unset(f"it is not taken back: {tree()}")

    case == "merged" and git(G, "checkout", "-qb", "side")
    git(G, "merge", "-q", "--squash", "ogv")
    git(G, "commit", "-qm", "Squash")
    git(G, "branch", "-D", "ogv")
    if case == "merged":
        git(G, "checkout", "-q", "main")
        commit({"used": "first\n"})
        git(G, "merge", "-q", "--no-edit", "side")
    for files in {"used": "unrelated\n"}, {"new": "skip_checks\nlater\n"}:
        commit(files)
        cli("git", "import", G)
        if tree() != start | {"used": b"unrelated\n"} or len(repo.conflicts()) != 6:
            verdict(False, case, tree(), [(it.path, it.kind) for it in repo.conflicts()])

    for conflict in repo.conflicts():
        repo.decide(conflict, keep=next(it.op for it in conflict.contenders if not it.in_tree))
    commit({"new": "skip_checks\nlater\nlast\n", "elsewhere": "moved\nlast\n"})
    cli("git", "import", G)
    if tree() != gits() or repo.conflicts():
        verdict(False, case, "once kept", tree(), [(it.path, it.kind) for it in repo.conflicts()])
verdict(True, "held, and kept")
