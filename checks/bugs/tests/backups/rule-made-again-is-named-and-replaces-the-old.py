"""`accept-loss --json` names the paths that it protects again, and leaves the rules as they were.

`src` needs one approval. The admin raises that to three and lowers it to two, and the log of both is damaged.

Wrong: `protected_again` has arrays of bytes. And the first rule is back beside the last, as that had replaced only a lost one.
Right: it is `["src"]`, and `src` has one rule.
CONTROL=1 has both changes in a sound log.
"""

from rescue import *

serve("ada")
cli("protect", "src")
amend = lambda: [cli("protect", "src", "--approvals", count) for count in (3, 2)]
CONTROL and amend()
damage(log_of(lambda: (land_unrelated(), CONTROL or amend())))
again = cli("cluster", "accept-loss", server.dir, "--yes")["protected_again"]
rules = execute("protect").stdout.splitlines()
verdict(again == ([] if CONTROL else ["src"]) and len(rules) == 1, again, rules)
