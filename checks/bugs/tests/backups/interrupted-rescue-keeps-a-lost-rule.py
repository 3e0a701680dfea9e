"""A rule that is lost with its pack is made again, also if `accept-loss` is killed after its vote and another admin finishes.

Wrong: Ada can then land in `src` unreviewed.
Right: she is refused, and there is one rule.
CONTROL=1 lets the first run end.
"""

from rescue import *

serve("ada")
new_key("second", "--admin")
damage(log_of(lambda: (land_unrelated(), cli("protect", "src"))))
(layout,) = Path(server.dir).glob("nodes/*/data/layout")
old, first = layout.read_bytes(), spawn(OGV, "cluster", "accept-loss", server.dir, "--yes")
until(lambda: layout.read_bytes() != old, 30, 0.001) or unset("there was no vote")
first.wait() if CONTROL else first.kill()
finish = lambda: server.admin("accept-loss", "--yes", "--key", ROOT / "second.key")
until(lambda: not finish()[0], 30) or unset(finish())
try:
    who("ada").land(ogv.create("src/f", "unreviewed\n"), message="straight to main")
except ogv.Error as refusal:
    verdict(not refusal.retryable and len(cli("protect")["rules"]) == 1, refusal)
verdict(False, "it landed")
