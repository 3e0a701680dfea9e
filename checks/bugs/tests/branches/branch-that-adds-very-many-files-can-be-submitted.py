"""Steps: a branch adds 125,000 small files in one land, which main takes as one change too. It is shown, and submitted.
Wrong: the branch is said to need nothing, but every submit fails with `too_large` and the hint "send it in parts", which no
command can do. The merge's claim names every new file, and so passes the 8 MiB of an operation. No page states that limit.
Right: it is merged. Or else the land is refused, or the branch says beforehand what keeps it from being submitted.
CONTROL=1 adds 100,000 files."""

# Known issue: A branch that adds 125,000 files is shown as ready, but every submit fails with `too_large`. [broken promise]

from wires import *

repo, count = up(), 100_000 if CONTROL else 125_000
repo.start_branch("vendor")
files = [ogv.create(f"vendor/{n // 500}/{n}.c", f"// {n}\n") for n in range(count)]
try:
    repo.on("vendor").land(*files, message="Vendor a library").held and unset("it is held")
except ogv.Error as error:
    verdict(True, f"the land is refused: {error}") if error.code == "too_large" else unset(error)
needs = repo.branch("vendor").needs
status, answer = run("submit", "vendor", "--timeout", "200", timeout=400)
repo.latest()
got = f"it needs {needs}; the submit exits with {status}: {answer if status else ''}"
verdict(bool(needs) if status else len(repo.ls()) == count, got)
