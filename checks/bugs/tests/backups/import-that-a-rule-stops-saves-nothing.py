"""An import that a protected path stops leaves the tree as it was.

A copy is restored from a first backup, and the admin protects `src` there. In the original, Ada adds a file in `src`, and Bob then
adds one that uses it. A second backup is imported into the copy.

Wrong: the import says that it stopped at Ada's file, and Bob's later one is in the tree.
Right: neither is.
"""

from rescue import *

serve("ada", "bob")
cli("bundle", "export", "1.bundle")
who("ada").land(ogv.create("src/lib", "def new(): ...\n"), message="Add")
who("bob").land(ogv.create("app", "new()\n"), message="Use")
cli("bundle", "export", "2.bundle")
use_restored("1.bundle")
cli("protect", "src")
status, answer = run("bundle", "import", "2.bundle")
status or unset("the import did not stop")
files = [it["path"] for it in cli("ls")["files"]]
verdict(not files, files, answer)
