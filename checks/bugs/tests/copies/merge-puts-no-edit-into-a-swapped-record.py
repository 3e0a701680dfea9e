# Input: Ada swaps two like records, and Bob edits a field of one. They meet in `ogv sync`, in `ogv sync --merge` after his land was held, or in `ogv git import`. Then the two change roles.
# Without the fix: each merges in silence, and the edit is in the other record. Right: the file is left, marked or in a conflict.
from single import *


def users(*names, admin=None):
    record = "[{}]\nshell = {}\nadmin = {}\nquota = 10\nhome = yes\n\n".format
    return "".join(record(name, "zsh" if name == "bert" else "bash", name == admin) for name in names)


base, swapped = users("guest", "bert", "alice"), users("alice", "bert", "guest")
edited = users("guest", "bert", "alice", admin="alice")
serve(), key("bob")
repo, origin, missed = ogv.connect(), ROOT / "origin", []
cases = {
    f"{way}{n}": (way, *pair)
    for way in ("sync", "merge", "git")
    for n, pair in enumerate([(swapped, edited), (edited, swapped)])
}
git(ROOT, "init", "-q", origin)
write(origin, dict.fromkeys(cases, base))
git(origin, "add", "."), git(origin, "commit", "-qm", "Start")
cli("git", "import", origin)
for path, (way, hers, his) in cases.items():
    copy = clone(f"copy-{path}", "--only", path, "--key", ROOT / "bob.key")
    repo.latest()
    repo.land(repo.read(path).write(hers), message="Ada")
    put((origin if way == "git" else copy) / path, his)
    if way == "git":
        git(origin, "commit", "-qam", "Bob"), cli("git", "import", origin)
        repo.latest()
        is_clash = repo.read(path).text == hers and bool(repo.conflicts(path))
    elif way == "sync":
        is_clash = bool(cli("sync", cwd=copy)["left"]) and (copy / path).read_text() == his
    else:
        cli("land", "-m", "Bob", cwd=copy)["held"] or unset("his land is not held")
        cli("sync", "--merge", cwd=copy)
        is_clash = "<<<<<<< yours" in (copy / path).read_text()
    is_clash or missed.append(path)
verdict(not missed, "merged with no clash:", missed)
