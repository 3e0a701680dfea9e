"""Ada and Gil each add the same line, and nothing else. He reverts his.
Right: hers stays. With CONTROL=1 she adds a second line too.
"""

from imported import *

ada = start_from_git({"f": numbers(9)})
both = "import os\n" + numbers(9)
ada.land(ada.read("f").write(both + ("more\n" if CONTROL else "")), message="Import")
commit_all({"f": both}, "Try")
git("g", "revert", "--no-edit", "HEAD")
said = cli("git", "import", "g")
verdict("import os" in tree(ada)["f"], tree(ada), said)
