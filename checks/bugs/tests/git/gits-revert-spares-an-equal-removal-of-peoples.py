"""Ada removes a line and deletes a file. Gil happens to do the same in Git, and reverts that.
Wrong: both are back, with no conflict. Right: they stay out, and are held. With CONTROL=1 she removes others."""

from imported import *

ada = start_from_git({"f": numbers(9), "old": "old\n", "other": "other\n"})
ada.land(ada.read("f").splice(*((1, 2) if CONTROL else (4, 5)), ""), ada.read("other" if CONTROL else "old").delete(), message="Tidy")
before = tree(ada)
(ROOT / "g/old").unlink()
commit_all({"f": numbers(9).replace("<4>\n", "")}, "Try"), git("g", "revert", "--no-edit", "HEAD")
said = cli("git", "import", "g")
verdict(tree(ada) == before and said["clashes"] == ([] if CONTROL else ["f", "old"]), tree(ada), said)
