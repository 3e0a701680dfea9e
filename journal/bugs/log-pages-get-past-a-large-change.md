# A log's pages have each entry once

Area: Watches and history

**Found by** testers of clients and of lines. Pages that ended at a part or an attempt went round for ever. Pages at a release line's tag went on in main. A path's log had a large change once for each part.

**Cause.** The cursor was sought where the whole change was published. A token names no branch. Only the whole log joined parts.

**Fix.** The cursor's own entry is looked up by its stamp. A cursor names its branch. A path's log has the change in place of its newest part.

**Test.** `checks/bugs/tests/watches/log-pages-get-past-a-large-change.py`, `checks/bugs/tests/watches/log-pages-get-past-a-remade-change.py`, `checks/bugs/tests/clients/http-pages-at-a-release-tag-stay-on-its-line.py`, `checks/bugs/tests/watches/log-of-a-path-lists-a-large-change-once.py`.

**Cost.** Two more reads for each page, and for each part.
