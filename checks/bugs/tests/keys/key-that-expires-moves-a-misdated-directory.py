"""A file is made with a stamp that is a day ahead. An agent whose key has eight hours left moves its directory.
Wrong: that is refused. Right: it lands. CONTROL=1 leaves the clock alone.
"""

# Known issue: If a wrong clock has dated a file ahead, a key that expires before that date cannot move its directory, or make other changes that must follow it. Renew the key beyond that date. [broken promise]

from clocklab import *

c = lone_node("+0")
misdated(c.client("ada"), "+1d", lambda: ogv.create("d/f", "old\n"), pack_too=True)
bot = ogv.connect(c.url(), key=c.key("bot", "--expires", "8h"))
try:
    got = bot.land(ogv.move_directory("d", "e"), message="Move") and "landed"
except ogv.Error as error:
    got = str(error)
verdict(got == "landed", got)
