# Known issue: If you change in Git an LFS file that ogv exported, the import holds that change, though nobody else touched the file. Decide the conflict. [broken promise]
"""Ada lands an image with `filter=lfs`, so the export has a pointer. Git merges it, and replaces the image.
Wrong: the import holds that as a clash, though it has no rival.
Right: a commit is held only if people have changed the file meanwhile (git.md).
With CONTROL=1 the image is not in LFS.
"""

import hashlib

from desk import *

os.environ |= {"GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_NOSYSTEM": "1"}  # So Git runs no filter.
ada = up()
put("g/.gitattributes", "*.png -text\n" if CONTROL else "*.png filter=lfs diff=lfs merge=lfs -text\n")
git("g", "init", "-qb", "main")
git("g", "add", "-A")
git("g", "commit", "-qm", "Start")
cli("git", "import", "g")
create(ada, {"logo.png": b"\0logo"})
cli("git", "export", "g")

git("g", "merge", "ogv")
new = b"\0new logo"
pointer = f"version https://git-lfs.github.com/spec/v1\noid sha256:{hashlib.sha256(new).hexdigest()}\nsize {len(new)}\n"
put("g/logo.png", new if CONTROL else pointer)
git("g", "commit", "-qam", "New look")
clashes = cli("git", "import", "g")["clashes"]
verdict(not clashes, "clashes:", clashes)
