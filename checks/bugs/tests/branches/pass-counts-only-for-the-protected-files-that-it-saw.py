"""`src` needs the test `unit`. Bob's branch moves `vendor` to `src/vendor`. He then adds `vendor/shim` on main, which follows the move
on his branch, and the test passes only because `src/vendor/shim` is there. He deletes that file on main again, and submits.
Wrong: the pass still counts, as `src` has not changed on main. So main gets a `src` that was never tested, and fails.
Right: the test is refused, or it must pass again.
With CONTROL=1 the file is deleted before the test."""

from desk import *

ada = up()
create(ada, {"vendor/lib": "lib\n", "src/app": "app\n"})
cli("protect", "src", "--test", "unit")
bob = ogv.connect(key=new_key("bob"))
bob.start_branch("adopt")
bob.on("adopt").land(ogv.move_directory("vendor", "src/vendor"), message="Adopt it")
ada.approve("adopt")

create(bob, {"vendor/shim": "shim\n"})
delete = lambda: bob.land(bob.read("vendor/shim").delete(), message="Drop the shim")
CONTROL and delete()
tested = run("test", "adopt", "--as", "unit", "--", "test", "-e", "src/vendor/shim")[0]
CONTROL or delete()
status = run("submit", "adopt", who="bob")[0]
files = list(tree(ada))
verdict("src/vendor/lib" not in files or "src/vendor/shim" in files, "test gave", tested, "and submit", status, files)
