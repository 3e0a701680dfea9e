# Input: two files that each have two equal lines. In one, Ada deletes the first and Bob the second. In the other, Ada deletes the first and Bob puts a line before the second. `ogv resolve '*=lines'` merges.
# Wrong: one of the deleted lines stays; and Bob's line ends up after the line that he put it before. Both conflicts are closed.
# Right: each edit is applied to the lines that it names, or the conflict stays open. CONTROL=1 makes the two lines differ.
from desk import *

SECOND = "retry(2)\n" if CONTROL else "retry()\n"
START = f"start\nretry()\n{SECOND}end\n"
CASES = {"deleted": ("", "start\nend\n"), "ordered": ("lock()\n" + SECOND, f"start\nlock()\n{SECOND}end\n")}
repo = up()
bob = agent(repo, "bob")
create(repo, {path: START for path in CASES})
bob.latest()
for path, (new, _) in CASES.items():
    file = bob.read(path)
    assert not repo.land(repo.read(path).splice(1, 2, ""), message="Ada").held
    assert bob.land(file.splice(2, 3, new), message="Bob").held
cli("resolve", "*=lines", "--once")
files = tree(repo)
wrong = {
    path: files[path]
    for path, (_, right) in CASES.items()
    if files[path] != right and not repo.conflicts(path)
}
verdict(not wrong, wrong or files, "open:", len(repo.conflicts()))
