"""A rescue is killed before it has saved a rule again, and `--reopen` makes another. The later `--yes` also accepts a further loss.
Wrong: it brings back the first rule beside the second. Right: there is one rule. `CONTROL=1` has no further loss."""

from rescue import *

stop_a_rules_rescue()
until(lambda: not server.admin("accept-loss", "--reopen")[0], 60) or unset("--reopen failed")
CONTROL or damage(log_of(lambda: land_unrelated("y")))
until(lambda: not server.admin("accept-loss", "--yes")[0], 60) or unset("--yes failed")
rules = cli("protect")["rules"]
verdict(len(rules) == 1, rules)
