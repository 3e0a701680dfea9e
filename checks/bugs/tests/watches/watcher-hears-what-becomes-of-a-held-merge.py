"""An import holds three merges. One is then kept and one dropped, while programs watch each branch, or look only afterwards.
Wrong: a watcher hears `merged` of the one that was dropped. Right: `held`, and then `merged` or `closed`."""

from held_merges import *

heard = heard_by(*(("--branch", name) for name in NAMES))
verdict(heard == (HELD, ENDED, [*ENDED, ("waits", "held")]), *heard)
