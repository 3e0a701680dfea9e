"""`src/pay` is protected. A reviewed branch renames `src` to `lib`. Bob then edits `lib/pay/card.py` straight on main.
Wrong: that lands. No command has said that the merge ends the protection, and `ogv protect` lists the rule as before.
Right: the files are still protected, or the merge is refused, or the review, the merge or the list of rules speaks of it.
`CONTROL=1` renames another directory."""

# Known issue: Merging a rename of a protected directory's parent silently leaves its files unprotected, while `ogv protect` still lists the rule. [security]

import re

from desk import *

ada, work, top = up(), ROOT / "work", "src" if CONTROL else "lib"
create(ada, {"src/pay/card.py": "FEE = 1\n", "src/app.py": "pass\n", "doc/a.md": "a\n"})
new_key("bob")
rules = execute("protect", "src/pay")
cli("clone", os.environ["OGV_URL"], work, who="bob")
cli("mv", *(("doc", "docs") if CONTROL else ("src", "lib")), cwd=work)
cli("land", "-m", "Rename", "--branch", "layout", cwd=work)
steps = [execute(command, "layout") for command in ("branch", "approve", "submit")]
steps[-1].returncode and verdict(not CONTROL, "refused:", steps[-1].stderr)
said, listed = "".join(it.stdout + it.stderr for it in steps), execute("protect")
is_told = re.search("protect|rule", said) or (listed.stdout, listed.stderr) != (rules.stdout, rules.stderr)

cli("switch", "main", cwd=work)
put(f"work/{top}/pay/card.py", "FEE = 0\n")
run("land", "-m", "Unreviewed", cwd=work)
verdict(is_told or tree(ada)[f"{top}/pay/card.py"] == "FEE = 1\n", said, listed.stdout, tree(ada))
