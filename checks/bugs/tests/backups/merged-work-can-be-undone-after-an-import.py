"""One work of a merged branch can be undone in a copy that has imported the merge.

Wrong: the undo fails with `foreign_token`.
Right: that work goes, and the branch's other work stays. CONTROL=1 restores the second backup instead.
"""

from rescue import *

serve("ada", "bob")
who("ada").land(ogv.create("f", numbers(9)), message="start")
cli("bundle", "export", "1.bundle")
bob = who("bob")
bob.start_branch("work", message="work")
work = bob.on("work")
first, _ = (work.land(work.read("f").replace(old, "bob"), message="his").op for old in ("<2>", "<7>"))
cli("submit", "work", who="bob"), cli("bundle", "export", "2.bundle")
use_restored("2.bundle" if CONTROL else "1.bundle")
CONTROL or cli("bundle", "import", "2.bundle")
undone = run("undo", first, "--timeout", "15")
verdict(cli("cat", "f")["text"] == numbers(9).replace("<7>", "bob"), undone)
