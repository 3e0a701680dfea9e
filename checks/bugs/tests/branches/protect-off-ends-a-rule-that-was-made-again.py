"""Input: one node. `ogv protect src --off` is saved, but its answer is lost. The admin sees that the rule is gone, and
does not repeat it. Later `src` is protected again, and `--off` is to end that.
Wrong: it sends the old operation and exits with 0. The rule stays.
Right: the rule ends, or the command fails.
CONTROL=1: the first answer arrives.
"""

from wires import *

admin = up()
admin.land(ogv.create("src/f", "old\n"), message="start")

cli("protect", "src")
unanswered(admin, "protect", "src", "--off")
cli("protect")["rules"] and unset("the first rule did not end")
cli("protect", "src")
status, answer = run("protect", "src", "--off")
rules = cli("protect")["rules"]
verdict(status != 0 or not rules, "--off gave", status, "and the rules are", rules)
