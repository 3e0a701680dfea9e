"""Bob's branch moves `vendor`, which only it has, to `src/vendor`. Main gains `vendor/shim`, which follows the move, and the test
passes only because of that. The file is deleted on main, `src` gets a rule that asks for the test, and Bob submits.
Wrong: the pass counts, so main gets a `src` that was never tested.
Right: it must pass again.
With CONTROL=1 the rule comes before the test."""

from desk import *

ada = up()
bob = ogv.connect(key=new_key("bob"))
bob.start_branch("adopt")
bob.on("adopt").land(ogv.create("vendor/lib", "lib\n"), message="Add")
bob.on("adopt").land(ogv.move_directory("vendor", "src/vendor"), message="Adopt it")
create(bob, {"vendor/shim": "shim\n"})
protect = lambda: cli("protect", "src", "--approvals", 0, "--test", "unit")
CONTROL and protect()
tested = run("test", "adopt", "--as", "unit", "--", "test", "-e", "src/vendor/shim")[0]
bob.land(bob.read("vendor/shim").delete(), message="Drop the shim")
CONTROL or protect()
status = run("submit", "adopt", who="bob")[0]
verdict("src/vendor/lib" not in tree(ada), "test gave", tested, "and submit", status, list(tree(ada)))
