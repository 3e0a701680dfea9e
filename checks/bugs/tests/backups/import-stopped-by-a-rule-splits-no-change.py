"""An import that stops at a protected path leaves no change half in the tree.

A copy is restored from a first backup. In the original, Ada changes `a` and `b` together, and Eve then adds a file. In the copy, Bob
changes `b` and `c` together, and the admin protects `other`. A second backup is imported into the copy, twice. It stops at Eve's file.

Wrong: one of the two changes stays half in the tree, and the command says nothing of it.
Right: each change is in the tree whole, or not at all.
CONTROL=1 does not protect it, so the import ends.
"""

from rescue import *


def change(name, paths):
    repo = who(name)
    landed = repo.land(*(repo.read(path).write(f"{name}\n") for path in paths), message="together")
    landed.held and unset("it was held")


serve("ada", "bob", "eve")
who("ada").land(*(ogv.create(path, "old\n") for path in "abc"), message="start")
cli("bundle", "export", "1.bundle")
change("ada", "ab")
who("eve").land(ogv.create("other", "eve\n"), message="other")
cli("bundle", "export", "2.bundle")
use_restored("1.bundle")
change("bob", "bc")
CONTROL or cli("protect", "other")
for _ in range(2):
    print(run("bundle", "import", "2.bundle"))
a, b, c = (cli("cat", path)["text"].strip() for path in "abc")
verdict((a == "ada") == (b == "ada") and (b == "bob") == (c == "bob"), f"a, b and c have {a}, {b} and {c}")
