"""A protected path does not lose its protection in silence.

The admin runs `ogv protect src`. That pack is damaged. The admin runs `cluster accept-loss --yes`. Ada then lands in `src` unreviewed.

Wrong: it lands. The node knew the rule until the command ran, but neither the command nor the manual's steps after a loss, which
do tell the admin to check keys, say a word of rules.
Right: the land is refused, or the command has spoken of rules or protected paths.
CONTROL=1 has the rule in a sound pack.
"""

# Known issue: If a protection rule was in a damaged pack, `accept-loss` leaves the path unprotected without saying so. [security]

from rescue import *

serve("ada")
who("ada").land(ogv.create("src/f", "old\n"), message="start")
CONTROL and cli("protect", "src")
damage(log_of(lambda: (land_unrelated(), CONTROL or cli("protect", "src"))))
cli("protect")["rules"] or unset("the node did not know the rule")
done = execute("cluster", "accept-loss", server.dir, "--yes")
done.returncode and unset(done)
said = done.stdout + done.stderr
try:
    ada = who("ada")
    ada.land(ada.read("src/f").write("unreviewed\n"), message="straight to main")
except ogv.Error as refusal:
    verdict(not refusal.retryable, refusal)
verdict("protect" in said.lower() or "rule" in said.lower(), "it landed, and the command had said:", said)
