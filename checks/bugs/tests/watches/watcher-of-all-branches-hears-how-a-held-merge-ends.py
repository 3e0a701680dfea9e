"""An import holds three merges. One is then kept and one dropped, while a bot watches all branches.
Wrong: it hears `held`, and nothing more. Right: `merged` and `closed` follow."""

# Known issue: If an import or a rescue has held a branch's merge, `watch --branches` does not tell when that is kept or dropped. After `held`, watch that branch by its name. [broken promise]

from held_merges import *

first, second, both = heard_by(("--branches",))
(first, both) == (HELD, [*ENDED, ("waits", "held")]) or unset(first, both)
verdict(second == ENDED, second)
