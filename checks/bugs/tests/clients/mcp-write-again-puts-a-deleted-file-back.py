"""The model reads a file, and Ada deletes it. The model writes the same text, with the `version` of its read.
Wrong: it is told to write it again, does so, and gets the same refusal.
Right: the advice works, or says to leave the version out. With CONTROL=1 it gives no version.
"""

from desk import *

ada = up()
create(ada, {"f": "text\n"})
mcp = Mcp()
version = mcp("read", path="f").splitlines()[0].split()[-1]
ada.land(ada.read("f").delete(), message="Delete")
write = {"path": "f", "content": "text\n", "message": "Put it back"}
given = {} if CONTROL else {"version": version}
advice = mcp("write", **write, **given)
answer = mcp("write", **write, **({} if "without `version`" in advice else given))
verdict("f" in tree(ada), advice, answer)
