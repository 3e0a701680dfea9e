"""`pay` needs Sam's approval, and `lib` anyone's. A branch renames `pay` to `lib/pay`, which deletes its files and creates them anew.
Wrong: it is merged, and Sam's rule guards nothing.
Right: it waits until Sam's rule has both paths, and is then merged."""

from desk import *

ada = up()
create(ada, {"pay/card": "FEE = 1\n", "lib/app": "app\n"})
bob, _ = ogv.connect(key=new_key("bob")), new_key("sam")
cli("protect", "lib")
cli("protect", "pay", "--reviewer", "sam")
bob.start_branch("rename")
bob.on("rename").land(ogv.move_directory("pay", "lib/pay"), message="Rename")
cli("approve", "rename", who="sam")
run("submit", "rename", who="bob")[0] or verdict(False, "merged with no rule of Sam's there:", tree(ada))
cli("protect", "pay", "lib/pay", "--reviewer", "sam")
said = run("submit", "rename", who="bob")
verdict("lib/pay/card" in tree(ada), said)
