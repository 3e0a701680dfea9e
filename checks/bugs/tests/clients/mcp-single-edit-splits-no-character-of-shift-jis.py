"""A file is in Shift-JIS, where the second byte of 表 is that of a backslash. The agent removes that one stray backslash.
Wrong: it says `Landed`, and the file is no longer Shift-JIS. The refusal of `all` advises just such an edit.
Right: "Text that would be garbled in it is refused" (mcp.md). CONTROL=1 gives `all`.
"""

from desk import *

before = "rem 表\necho done\n".encode("shift_jis")
up_with({"f": before})
mcp = Mcp()
need("\\" in mcp("read", path="f"), "no backslash is shown")
answer = mcp("edit", path="f", old="\\", new="", all=bool(CONTROL), message="Tidy")
verdict(printed("cat", "f") == before, answer, printed("cat", "f"))
