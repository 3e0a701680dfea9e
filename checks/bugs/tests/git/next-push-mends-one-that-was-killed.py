"""The helper is killed at its first write to a node, then at its second, and so on. A push to main is not repeated, but
followed by one of another commit. An amend is pushed to a branch with `--force-with-lease`, and repeated just so.
Wrong: `push/TIP` stays open, or Git refuses the repeat for a stale lease, and the branch stays empty."""

import itertools

from pushing import *

ada = start({"a": "a\n"})
bob = Clone("bob")

for number in itertools.count(1):
    bob.start_over(), bob.commit({f"first-{number}": "x\n"})
    was_killed = bob.is_killed("writev", number, "HEAD:main")
    bob.start_over(), bob.commit({f"second-{number}": "x\n"}), bob.push("HEAD:main")
    expect(open_branches() == [], number, open_branches())
    if not was_killed:
        break
need(number > 2, "too few pushes were killed")

bob.start_over(), bob.commit({"a": "0\n"}), bob.push("HEAD:fix")
for number in itertools.count(1):
    bob.commit({"a": f"{number}\n"}, "--amend")
    was_killed = bob.is_killed("writev", number, "--force-with-lease", "HEAD:fix")
    bob.push("--force-with-lease", "HEAD:fix")
    expect(tree(ada.on("fix"))["a"] == f"{number}\n", number)
    if not was_killed:
        break
need(number > 2, "too few pushes were killed")
verdict(True)
