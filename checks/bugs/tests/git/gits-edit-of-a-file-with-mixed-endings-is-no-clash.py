"""Ada lands a file with CRLF, and a program appends a line with LF. The export has only LF. Git merges it, and changes a line.
Wrong: the import holds that commit as a clash, though it has no rival.
Right: it is merged in, as for a file that has only CRLF (git.md).
With CONTROL=1 the appended line has CRLF too.
"""

from desk import *

ada = up()
put("g/.gitattributes", "* text=auto\n")
git("g", "init", "-qb", "main")
git("g", "add", "-A")
git("g", "commit", "-qm", "Start")
cli("git", "import", "g")
create(ada, {"notes.txt": "1\r\n2\r\n3\r\n4\r\n5\r\n"})
ada.land(ada.read("notes.txt").append("6\r\n" if CONTROL else "6\n"), message="One more")
cli("git", "export", "g")

git("g", "merge", "ogv")
put("g/notes.txt", "1\ntwo\n3\n4\n5\n6\n")
git("g", "commit", "-qam", "Spell it")
clashes = cli("git", "import", "g")["clashes"]
text = tree(ada)["notes.txt"]
verdict(not clashes and text.split() == ["1", "two", "3", "4", "5", "6"], "clashes:", clashes, repr(text))
