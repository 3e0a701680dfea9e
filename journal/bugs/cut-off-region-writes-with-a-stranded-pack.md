# A cut-off region writes with a stranded pack

Area: The feed and the layout

**Found by.** A tester of the core.

**How it showed.** With `regional` placement in three regions, one of which was cut off under load, every edit there failed with `behind` until the heal. Version 0.2.0 did not do that.

**Cause.** The check before a write asks a group's seats how far they are, and they answered with their whole store. That has copies of other regions' packs. One of those can rest on a third region's pack that never came, so no view can apply it.

**Fix.** With `regional` placement a seat answers with its own region's packs and its view's cut.

**Test.** `feed/cut-off-region-writes-with-a-stranded-pack.py`.

**Cost.** An edit is not compared with a foreign pack that a copy has and no seat's view has applied yet, unless that pack's group is in reach. Not measured.
