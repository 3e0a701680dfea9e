"""Ada's `import os` is exported, and she replaces it. Git does not merge that. Gil adds `import os` and a use of it.
Right: his import is in the tree or in a conflict. With CONTROL=1 nothing is exported.
"""

from imported import *

ada = start_from_git({"f": numbers(9)})
ada.land(ada.read("f").splice(0, 0, "import os\n"), message="Try")
CONTROL or cli("git", "export", "g")
ada.land(ada.read("f").replace("import os", "import re"), message="Try another")
commit_all({"f": "import os\n" + numbers(9) + "os.getcwd()\n"}, "Use it")
said = cli("git", "import", "g")
verdict("import os" in tree(ada)["f"] or bool(ada.conflicts()), tree(ada), said)
