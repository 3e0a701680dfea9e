# Known issue: At level 0, a list entry that is posted over HTTP stays held if another has landed at its place. Run `ogv resolve`, or raise the level. [wrong answer]
# Needs version 0.1.
"""In a repository of version 0.1, `.ogvrules` names a list. An append is drafted over HTTP, another lands, and the first is posted.
Happens: one of the two stays held, as no node can sign the decision. Right: the list has both. CONTROL=1 raises the level first."""

from story import *

A, B = start("AB", level_0=True)
CONTROL and run("cluster", "upgrade", "c")
files(**{".ogvrules": "f=all", "f": "1"})
late = B.draft(change=[{"path": "f", "at": admin().latest(), "text": lines("1 b")}])
A.put("f", "1 a")
B.post(late)
verdict(until(lambda: {"a", "b"} <= set(text("f").split()), 5), text("f"))
