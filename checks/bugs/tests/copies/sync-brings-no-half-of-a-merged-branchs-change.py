"""On a branch, Ada makes a file. In one later change she deletes it, and moves its text into `g`. She submits.
Bob has that branch from before the second change, and has edited her file. He syncs.
Wrong: his copy keeps the file and gets the new `g`.
Right: a sync "leaves the other files of each change that this file misses, so you never get half a change".
With CONTROL=1 the branch is still open.
"""

from single import *

serve()
fill({"g": "1\n"})
ada = clone("ada")
put(ada / "new", "helper\n"), cli("land", "-m", "Add", "--branch", "work", cwd=ada)
bob = clone("bob", "--branch", "work")
(ada / "new").unlink(), put(ada / "g", "1\nhelper\n"), cli("land", "-m", "Fold it in", cwd=ada)
CONTROL or cli("submit", "work", cwd=ada)
put(bob / "new", "helper\nbob\n")
said = cli("sync", cwd=bob)
verdict((bob / "new").exists() != ("helper" in (bob / "g").read_text()), said)
