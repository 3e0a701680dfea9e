# `show` names the line above an entry

Area: Decisions

**Found by** a tester of the clients. After an edit of an entry's last line, `show` and `log -p` printed the line above the entry as removed.

**Cause.** A removed line was looked up from the gap below it. An entry comes above a gap without spending it, so that gap still named its earlier neighbour.

**Fix.** The gap above the line is asked first. Nothing comes below a gap without spending it.

**Test.** `decisions/show-names-the-entry-that-an-edit-removed.py`.

**Cost.** Where many edits have inserted above one line, more operations are read.
