"""Ada adds `import os` and deletes a file, and undoes that. Each state is exported. Git merges neither.
Later Gil, in Git, adds `import os` and a use of it, and deletes that file.
Wrong: the tree gets the use and not the import, and keeps the file. The next export takes both changes back in Git too.
Right: each change of Git's is in the tree or in a conflict (git.md).
With CONTROL=1 only the state after the undo is exported.
"""

from imported import *

ada = start_from_git({"app.py": numbers(9), "old.py": "old\n"})
tried = ada.land(ada.read("app.py").splice(0, 0, "import os\n"), ada.read("old.py").delete(), message="Try")
CONTROL or cli("git", "export", "g")
ada.undo(tried.op)
cli("git", "export", "g")

gits = "import os\n" + numbers(9) + "print(os.getcwd())\n"
put("g/app.py", gits), git("g", "rm", "-q", "old.py"), git("g", "commit", "-qam", "Print the directory")
said = cli("git", "import", "g")
files = tree(ada)
has_edit = files["app.py"] == gits or ada.conflicts("app.py")
has_delete = "old.py" not in files or ada.conflicts("old.py")
verdict(has_edit and has_delete, files, said)
