"""Ada's image has `filter=lfs`, and Git has merged it. She replaces it, exports that, and undoes it. Git squashes that export,
and deletes its branch.
Wrong: the import lists no clash, and her image becomes a pointer to the undone one.
Right: it is held, as it repeats "a binary that they last took from the file" (git.md). With CONTROL=1 the image is not in LFS.
"""

from desk import *

os.environ |= {"GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_NOSYSTEM": "1"}  # So Git runs no filter.
ada = up()
put("g/.gitattributes", "*.png -text\n" if CONTROL else "*.png filter=lfs -text\n")
git("g", "init", "-qb", "main"), git("g", "add", "-A"), git("g", "commit", "-qm", "Start")
cli("git", "import", "g")
create(ada, {"logo.png": b"\0good"})
cli("git", "export", "g"), git("g", "merge", "ogv"), cli("git", "import", "g")

bad = ada.land(ada.read("logo.png").write(b"\0bad"), message="New look")
cli("git", "export", "g"), cli("undo", bad.op)
git("g", "merge", "--squash", "ogv"), git("g", "commit", "-qm", "Squash"), git("g", "branch", "-D", "ogv")
clashes, image = cli("git", "import", "g")["clashes"], printed("cat", "logo.png")
verdict(image == b"\0good", image, "clashes:", clashes)
