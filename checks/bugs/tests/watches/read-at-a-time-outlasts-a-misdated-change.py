"""An edit is stored with a stamp that is ahead: by seconds that then pass, by a day, and by a day in its pack too. After each,
Ada edits another file, and reads it at a time just after that.
Wrong: the read lacks all that was saved after the misdated edit. Right: it has her edit. CONTROL=1 leaves the clock alone.
"""

from datetime import UTC, datetime

from clocklab import *

c = lone_node("+0")
ada, got = c.client("ada"), {}
ada.land(ogv.create("f", "old\n"), ogv.create("g", "old\n"), message="Start")


def is_misdated(offset, pack_too):
    """A land that first asks the node something learns the right time."""
    misdated(ada, offset, lambda: ada.read("f").write(str(time.time())), pack_too)
    return CONTROL or ada.blame("f")[0].stamp / 1000 > time.time() + 2


for offset, pack_too, passing in ("+6", False, 6), ("+1d", False, 0), ("+2d", True, 0):
    until(lambda: is_misdated(offset, pack_too), 60) or unset("no stamp is ahead")
    ada.land(ada.read("g").write(offset), message="Edit")
    moment = datetime.fromtimestamp(time.time() + 0.1, UTC).isoformat()
    time.sleep(passing + 0.2)
    got[offset] = cli("cat", "g", "--at", moment, "--url", c.url())["text"]
verdict(all(offset == text for offset, text in got.items()), got)
