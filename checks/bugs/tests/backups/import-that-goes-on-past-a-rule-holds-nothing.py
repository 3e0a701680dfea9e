"""An import that stops at a protected path, and is run again with `--override-rules` as it advises, ends as if it had not stopped.

`src` is protected, and a copy is restored from a backup. In the original, Ada adds `notes` and edits `a` in one change, and edits `a`
again. A reviewed branch then edits `src`, and moves `notes` to `ada-notes`. In the copy, Bob adds a `notes` of his own.
A second backup is imported into the copy.

Wrong: the first run voids Ada's change for a clash that the rest of the bundle ends. Her edits of `a` stay out of the tree.
Right: the tree has all the work of both.
CONTROL=1 gives `--override-rules` at once.
"""

from rescue import *

serve("ada", "bob")
ada = who("ada")
ada.land(*(ogv.create(path, "old\n") for path in ("a", "b", "src/f")), message="start")
cli("protect", "src")
cli("bundle", "export", "1.bundle")
ada.land(ogv.create("notes", "ada\n"), ada.read("a").write("ada\n"), message="together")
ada.land(ada.read("a").write("ada again\n"), message="more")
ada.start_branch("work", message="work")
work = ada.on("work")
work.land(work.read("src/f").write("new\n"), work.read("notes").move("ada-notes"), message="work")
cli("approve", "work"), cli("submit", "work")
cli("bundle", "export", "2.bundle")
use_restored("1.bundle")
bob = who("bob")
bob.land(ogv.create("notes", "bob\n"), bob.read("b").write("bob\n"), message="together")
if not CONTROL:
    run("bundle", "import", "2.bundle")[0] or unset("the import did not stop")
answer = run("bundle", "import", "2.bundle", "--override-rules")
found = {it["path"]: cli("cat", it["path"])["text"].strip() for it in cli("ls")["files"]}
wanted = {"a": "ada again", "ada-notes": "ada", "b": "bob", "notes": "bob", "src/f": "new"}
verdict(found == wanted, found, answer)
