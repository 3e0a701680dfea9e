"""Ada lands a table with `filter=lfs`, so the export has a pointer. Git merges it, changes the table, and reverts that.
Wrong: Git's tree is the export's again, but after the import her table is a pointer's three lines.
Right: it has her rows. With CONTROL=1 the table is not in LFS.
"""

from desk import *

os.environ |= {"GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_NOSYSTEM": "1"}  # So Git runs no filter.
ada = up()
put("g/.gitattributes", "*.csv -text\n" if CONTROL else "*.csv filter=lfs -text\n")
git("g", "init", "-qb", "main"), git("g", "add", "-A"), git("g", "commit", "-qm", "Start")
cli("git", "import", "g")
create(ada, {"data.csv": "1,2\n"})
cli("git", "export", "g")

git("g", "merge", "ogv")
put("g/data.csv", f"version https://git-lfs.github.com/spec/v1\noid sha256:{'1' * 64}\nsize 4\n")
git("g", "commit", "-qam", "Other rows"), git("g", "revert", "--no-edit", "HEAD")
clashes, text = cli("git", "import", "g")["clashes"], tree(ada)["data.csv"]
verdict(text == "1,2\n", repr(text), "clashes:", clashes)
