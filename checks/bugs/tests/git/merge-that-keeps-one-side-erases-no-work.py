"""Ada adds a line, removes one, and creates, deletes and moves a file. That is exported. Git discards it with `git merge -s ours`:
the export itself, or a branch on top of it that has been imported.
Wrong: the import takes her work back, with no conflict. Right: it stays, Git's own change lands, and keeping Git's side gives Git's tree."""

from imported import *

ada = start_from_git({"gil": "0\n"})
for case in "export", "imported":
    names = {name: f"{case}/{name}" for name in ("added", "removed", "deleted", "moved")}
    commit_all({path: f"{path}\n" * 9 + numbers(3) for path in names.values()}, "Files"), cli("git", "import", "g")
    ada.latest()
    added, removed, deleted, moved = map(ada.read, names.values())
    edits = added.append("Ada\n"), removed.splice(10, 11, ""), deleted.delete(), moved.move(f"{case}/there")
    ada.land(*edits, ogv.create(f"{case}/new", "new\n"), message="Work")
    cli("git", "export", "g", "--branch", case)
    if case == "imported":
        git("g", "switch", "-q", case), git("g", "commit", "--allow-empty", "-qm", "Other"), cli("git", "import", "g")
        git("g", "switch", "-q", "main")
    before = tree(ada)
    commit_all({"gil": f"{case}\n"}, "Gil"), git("g", "merge", "-s", "ours", "--no-edit", case)
    said = cli("git", "import", "g")
    if tree(ada) != before | {"gil": f"{case}\n"} or len(ada.conflicts()) != 5:
        verdict(False, case, tree(ada), said)
    for conflict in ada.conflicts():
        ada.decide(conflict, keep=next(it.op for it in conflict.contenders if not it.in_tree))
    gits = {path: (ROOT / "g" / path).read_text() for path in git("g", "ls-files").split()}
    tree(ada) == gits or verdict(False, case, "once kept", tree(ada))
verdict(True)
