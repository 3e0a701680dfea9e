"""`lib/legacy` is protected. Bob's branch deletes its one file, and then renames `lib` to `core`. Ada approves.
Wrong: it cannot be merged, as 'it moves the protected "lib/legacy" to "core/legacy"'. The branch has nothing at that path.
Right: the approved delete is merged, as it is when the rename is on a second branch.
CONTROL=1 merges the delete first."""

from desk import *

ada = up()
create(ada, {"lib/legacy/old": "old\n", "lib/app": "app\n"})
bob = ogv.connect(key=new_key("bob"))
cli("protect", "lib/legacy")
bob.start_branch("tidy")
tidy = bob.on("tidy")
tidy.land(tidy.read("lib/legacy/old").delete(), message="Delete")
if CONTROL:
    cli("approve", "tidy"), cli("submit", "tidy", who="bob")
    bob.latest(), bob.start_branch("tidy")
tidy.land(ogv.move_directory("lib", "core"), message="Rename")
cli("approve", "tidy")
said = run("submit", "tidy", who="bob")
verdict(tree(ada) == {"core/app": "app\n"}, said)
