"""Ola's file is imported. Pia's pull request adds four lines to it, in four commits. A CI job imports the merge from a clone
of depth 3, which has the last imported commit, and Pia's last two.
Wrong: `blame` now gives Pia all of Ola's lines, though nobody has touched them.
Right: a line keeps the writer that ogv has recorded. A shallow clone says nothing against that, so it may be refused until it is deepened.
With CONTROL=1 the clone has depth 9.
"""

from desk import *


def commit(author, text):
    put("g/f", text)
    git("g", "add", "-A")
    git("g", "commit", "-qm", "Work", "--author", f"{author} <{author}@example.org>")


ada = up()
git(".", "init", "-qb", "main", "g")
commit("Ola", numbers(5))
cli("git", "import", "g")
git("g", "checkout", "-qb", "request")
for count in range(6, 10):
    commit("Pia", numbers(count))
git("g", "checkout", "-q", "main")
git("g", "merge", "--no-ff", "request", "-m", "Merge")

git(".", "clone", "-q", "--depth", "9" if CONTROL else "3", f"file://{ROOT}/g", "ci")
status, answer = run("git", "import", "ci")
if status:
    "--unshallow" in str(answer) or verdict(False, answer)
    git("ci", "fetch", "-q", "--unshallow"), cli("git", "import", "ci")
ada.latest()
authors = [line.author for line in ada.blame("f")]
verdict(authors == ["Ola"] * 5 + ["Pia"] * 4, authors)
