"""Bob's editor saves a stale buffer, and he syncs twice before he lands. Or Git puts back what he has landed himself. Or a
`sync --merge` writes markers, and the editor saves the text from before that.
Wrong: the land takes a fix out of the tree. Right: it is refused, and the command in its hint lands all that he has.
To choose his own side of a clash is no step back, nor is to move a line that has just come."""

from desk import *

ada, OLD, wrong = up(), numbers(30), {}
new_key("bob")
MINE, FIXED = OLD.replace("<2>", "bob"), OLD.replace("<9>\n", "<9>\nfix\n")
for case in "exact", "edited", "branch", "git", "clash", "chosen", "only-clash", "moved":
    copy, path, repo = ROOT / case, f"{case}/f", ada
    create(ada, {path: OLD})
    cli("clone", os.environ["OGV_URL"], copy, "--only", case, who="bob")
    if case == "branch":
        cli("switch", "--new", "topic", cwd=copy)
        put(copy / case / "first", "first\n"), cli("land", "-m", "First", cwd=copy)
        repo = ada.on("topic")

    def change(old, new, repo=repo, path=path):
        repo.latest()
        repo.land(repo.read(path).replace(old, new), message="Work")

    if case == "git":
        git(copy, "init", "-q"), git(copy, "add", path), git(copy, "commit", "-qm", "Old")
        put(copy / path, FIXED), cli("land", "-m", "Fix", cwd=copy)
    elif case != "only-clash":
        change("<9>\n", "<9>\nfix\n")
    if case in ("clash", "chosen", "only-clash"):
        put(copy / path, MINE), change("<2>", "ada")
        need(cli("sync", "--merge", cwd=copy)["merge"], "no clash")
        put(copy / path, FIXED.replace("<2>", "bob") if case == "chosen" else MINE)
    else:
        cli("sync", cwd=copy)
        put(copy / path, {"exact": OLD, "moved": OLD + "fix\n"}.get(case, MINE))
        for line in ("<15>", "<20>") * (case != "moved"):
            change(line, "later")
            need(cli("sync", cwd=copy)["merged"], "no merge")
    put(copy / case / "other", "other\n")
    before, (status, said) = tree(repo, case), run("land", "-m", "Work", cwd=copy)
    if case not in ("chosen", "only-clash", "moved"):
        if not status or tree(repo, case) != before or "ogv land -m WHY . PATH" not in said["error"]["hint"]:
            wrong[case] = said
            continue
        status, said = run("land", "-m", "Meant", ".", path, cwd=copy)
    if status or tree(repo, case) != {f"{case}/{it.name}": it.read_text() for it in (copy / case).iterdir()}:
        wrong[case] = said
verdict(not wrong, list(wrong), wrong)
