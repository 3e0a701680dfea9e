"""Ada adds a blank line to one file, a `}` to another, and to a third a line that it has already. That is exported, and undone.
Git squashes the export, and deletes its branch.
Wrong: the lines are back, with no conflict. Right: each stays out, and is held. With CONTROL=1 the branch stays."""

from imported import *

added = {"blank": "\n", "brace": "}\n", "again": "<1>\n"}
ada = start_from_git(dict.fromkeys(added, numbers(9)))
before = tree(ada)
work = ada.land(*(ada.read(path).splice(5, 5, line) for path, line in added.items()), message="Add")
cli("git", "export", "g")
ada.undo(work.op)
git("g", "merge", "-q", "--squash", "ogv"), git("g", "commit", "-qm", "Squash")
CONTROL or git("g", "branch", "-D", "ogv")
said = cli("git", "import", "g")
verdict(tree(ada) == before and said["clashes"] == sorted(added), tree(ada), said)
