"""A rule that is not lost, but only in a pack that rests on a lost one, is there once after the rescue.

`accept-loss --yes` is killed after its vote. The admin lets clients in with `--reopen`, and later finishes with `--yes`.

Wrong: `--reopen` says that the rule was lost and makes another, and `--yes` brings back the first beside it.
Right: there is one rule.
CONTROL=1 leaves out `--reopen`.
"""

from rescue import *

serve("ada")
log = log_of(land_unrelated)
cli("protect", "src")
damage(log)
(layout,) = Path(server.dir).glob("nodes/*/data/layout")
old, first = layout.read_bytes(), spawn(OGV, "cluster", "accept-loss", server.dir, "--yes")
until(lambda: layout.read_bytes() != old, 30, 0.001) or unset("there was no vote")
first.kill()
until(lambda: run("protect")[1].get("rules") == [], 30) or unset("the rule was saved again before the kill")
for option in ["--reopen", "--yes"][CONTROL:]:
    until(lambda: not server.admin("accept-loss", option)[0], 30) or unset(f"{option} failed")
rules = cli("protect")["rules"]
verdict(len(rules) == 1, rules)
