"""Ada adds `import os`, a use of it, and an `__init__.py`. Nothing is ever exported.
In Git, Gil adds the same import and file for an experiment, and reverts that. So Git's tree is as it was.
Wrong: the import takes Ada's import and file out of the tree, leaves her use of it, and reports no clash.
Right: "An import never displaces people's work" (git.md). Git's own merge of the two histories keeps all of hers.
With CONTROL=1 his experiment adds another line and another file.
"""

from imported import *

ada = start_from_git({"app.py": numbers(9)})
edit = ada.read("app.py").write("import os\n" + numbers(9) + "print(os.getcwd())\n")
ada.land(edit, ogv.create("__init__.py", ""), message="Print the directory")
before = tree(ada)

put("g/app.py", ("import re\n" if CONTROL else "import os\n") + numbers(9))
put("g/other.py" if CONTROL else "g/__init__.py", "")
git("g", "add", "-A"), git("g", "commit", "-qm", "Try"), git("g", "revert", "--no-edit", "HEAD")
said = cli("git", "import", "g")
verdict(tree(ada) == before, tree(ada), said)
