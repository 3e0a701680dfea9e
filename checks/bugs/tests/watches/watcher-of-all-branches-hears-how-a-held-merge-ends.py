"""An import holds three merges. One is then kept and one dropped, while a bot watches all branches.
Wrong: it hears `held`, and nothing more. Right: `merged` and `closed` follow."""

# Known issue: If `bundle import` or `accept-loss` holds a branch's merge, `watch --branches` does not tell how that ends. After `held`, watch that branch by its name. [broken promise]

from held_merges import *

first, second, both = heard_by(("--branches",))
(first, both) == (HELD, [*ENDED, ("waits", "held")]) or unset(first, both)
verdict(second == ENDED, second)
