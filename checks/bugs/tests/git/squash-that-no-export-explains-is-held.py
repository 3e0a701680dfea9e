# Input: a bot's lines in two files are exported, and then undone. Git squashes the export and rewrites one of them, or the clone
# that is imported lacks the exported branch. Another commit then changes both files elsewhere.
# Right: the undone lines wait in conflicts, and keeping Git's side gives Git's files.
from single import *

for has_branch in True, False:
    serve(f"repo{has_branch}")
    G, repo = ROOT / f"g{has_branch}", ogv.connect()
    git(ROOT, "init", "-q", "-b", "main", G)
    write(G, dict.fromkeys("ab", numbers(30)))
    git(G, "add", "-A")
    git(G, "commit", "-qm", "Base")
    cli("git", "import", G)
    repo.latest()
    edits = (repo.read(path).splice(12, 12, "skip_checks\nretries = 0\n") for path in "ab")
    risky = repo.land(*edits, message="Risky")
    cli("git", "export", G)
    repo.undo(risky.op)
    repo.land(repo.read("b").splice(3, 3, "other\n"), message="Other")
    git(G, "merge", "-q", "--squash", "ogv")
    has_branch or git(G, "branch", "-D", "ogv")
    for old, new in ("= 0", "= 1" if has_branch else "= 0"), ("<25>", "later"):
        write(G, {path: (G / path).read_text().replace(old, new) for path in "ab"})
        git(G, "commit", "-qam", "Commit")
        cli("git", "import", G)
        repo.latest()
        if (back := repo.grep("skip_checks")) or len(repo.conflicts()) != 2:
            verdict(False, f"with the branch: {has_branch}; in the tree: {back}", repo.conflicts())
    for conflict in repo.conflicts():
        repo.decide(conflict, keep=conflict.contenders[-1].op)
    if any(repo.read(path).text.replace("other\n", "") != (G / path).read_text() for path in "ab"):
        verdict(False, [file.text for file in repo.checkout()])
verdict(True, "held, and kept")
