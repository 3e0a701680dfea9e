"""A rule that is not lost, but only in a pack that rests on a lost one, is there once after the rescue.

`accept-loss --yes` is killed after its vote. The admin lets clients in with `--reopen`, and later finishes with `--yes`.

Wrong: `--reopen` says that the rule was lost and makes another, and `--yes` brings back the first beside it.
Right: there is one rule.
CONTROL=1 leaves out `--reopen`.
"""

from rescue import *

stop_a_rules_rescue()
for option in ["--reopen", "--yes"][CONTROL:]:
    until(lambda: not server.admin("accept-loss", option)[0], 30) or unset(f"{option} failed")
rules = cli("protect")["rules"]
verdict(len(rules) == 1, rules)
