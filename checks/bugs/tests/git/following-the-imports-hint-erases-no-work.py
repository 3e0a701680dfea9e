"""Two Git agents each start a branch from an export. Between the two, Ada lands a line in ogv. Branch A is imported.
The import of B is refused, since "it is another branch", and its agent runs the command that the error gives.
Wrong: the import then succeeds with empty `clashes`, and Ada's line and A's are in neither the tree nor a conflict.
Right: both stay, or are in a conflict, or the error suggests no such command. With CONTROL=1 the agent merges plainly.
"""

import re

from imported import *

ada = start_from_git({"ada": "1\n", "a": "1\n", "b": "1\n"})
cli("git", "export", "g")
git("g", "switch", "-qc", "B", "ogv")
commit_all({"b": "1\nB\n"}, "Agent B")
ada.land(ada.read("ada").append("Ada\n"), message="Ada")
cli("git", "export", "g")
git("g", "switch", "-qc", "A", "ogv")
commit_all({"a": "1\nA\n"}, "Agent A")
cli("git", "import", "g", "--rev", "A")

git("g", "switch", "-q", "B")
status, refusal = run("git", "import", "g", "--rev", "B")
if status:
    hinted = re.search(r"`git (merge [^`]*)`", refusal["error"]["message"])
    git("g", *(hinted[1].split() if hinted and not CONTROL else ["merge", "A"]), "--no-edit")
said = cli("git", "import", "g", "--rev", "B")
files = tree(ada)
need(files["b"] == "1\nB\n", f"B did not come in: {files}")
contested = {it.path for it in ada.conflicts()}
lost = [path for path, line in (("ada", "Ada"), ("a", "A")) if line not in files[path] and path not in contested]
verdict(not lost, "lost from", lost, files, refusal, said)
