"""An admin runs `ogv protect 'src/**'`, and other patterns.
Wrong: the rule is made, and guards nothing. Right: it is refused with a hint, and no path of the command gets a rule.
A file that has such a name can be protected, and so can a path that does not exist yet.
CONTROL=1 gives no patterns."""

from clusterlab import *

c = Cluster(*ONE).as_default()
c.import_files({"src/f.c": "old\n", "faq/why?": "old\n"})
patterns = [] if CONTROL else [["src/**"], ["*.c"], ["src", "src/?.c"]]
tries = [execute("protect", *paths) for paths in patterns]
are_refused = all(it.returncode and "hint: name each file" in it.stderr for it in tries)
plain = ["app/[id]", "faq/why?", "later"]
rules = [it["paths"] for it in cli("protect", *plain)["rules"]]
verdict(are_refused and rules == [plain], rules, [it.stderr for it in tries])
