"""The queue fails Bob's branch. The manual says that `ogv branch NAME` shows the last 2,000 bytes of the test's output.
Wrong: it shows only "exit status: 1". Right: it shows the line that says what failed. `CONTROL=1` gives `--json`."""

# Known issue: `ogv branch NAME` shows only a failed test's exit status, not its output, unless you add `--json`. [broken promise]

from desk import *

ada = up()
create(ada, {"check.sh": "echo 'sum_of_cart: wanted 12, got 11'; exit 1\n"})
bob = ogv.connect(key=new_key("bob"))
bob.start_branch("cart")
bob.on("cart").land(ogv.create("cart.py", "total = 11\n"), message="Add a cart")
cli("approve", "cart")
need(cli("queue", "--as", "unit", "--once", "--", "sh", "check.sh")["failed"], "the test did not fail")
shown = printed("branch", "cart", *["--json"] * CONTROL).decode()
verdict("wanted 12, got 11" in shown, shown)
