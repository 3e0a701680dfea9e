"""A file has grown by a line at a time: on main, by a merge, on a branch and on a release line. Each of those is cloned, and
each earlier version is put back. Wrong: one of them lands. Right: all are refused."""

from desk import *

ada = up(nodes=3, regions=3)
create(ada, {"f": numbers(9)})


def grow(branch, count):
    """Gives the versions that it has replaced."""
    repo, versions = ada.on(branch), []
    for number in range(count):
        repo.latest()
        versions.append(repo.read("f").text)
        repo.land(repo.read("f").append(f"{branch} {len(versions[-1])} {number}\n"), message="Add")
    return versions


tagged = grow("main", 3)
ada.start_branch("merged")
tagged += grow("merged", 1)
cli("submit", "merged"), cli("tag", "v1"), cli("branch", "line", "--from", "v1")
main = tagged + grow("main", 2)
ada.start_branch("open")
for branch, versions in {
    "main": main,
    "open": main + grow("open", 3),
    "line": tagged + grow("line", 3),
}.items():
    for number, text in enumerate(versions):
        copy = ROOT / f"{branch}-{number}"
        cli("clone", os.environ["OGV_URL"], copy, "--branch", branch), put(copy / "f", text)
        status, said = run("land", "-m", "Edit", cwd=copy)
        (status != 0 and "takes back" in str(said)) or verdict(False, branch, number, said)
verdict(True)
