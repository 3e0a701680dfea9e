# Known issue: If you export to a clone that lacks the last imported commit, Git calls the histories unrelated. Fetch there before you export. [broken promise]
"""A clone is one imported commit behind, and gets an export.
Right: Git can merge it. With CONTROL=1 the clone has fetched.
"""

from imported import *

ada = start_from_git({"f": numbers(9)})
git(ROOT, "clone", "-q", "g", "behind")
commit_all({"other": "1\n"}, "Second")
cli("git", "import", "g")
ada.land(ada.read("f").append("ada\n"), message="Work")
CONTROL and git("behind", "fetch", "-q")
cli("git", "export", "behind")
found = subprocess.run(["git", "-C", ROOT / "behind", "merge-base", "main", "ogv"], capture_output=True)
verdict(found.returncode == 0, found)
