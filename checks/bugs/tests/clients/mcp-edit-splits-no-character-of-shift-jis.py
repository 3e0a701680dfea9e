"""A batch file is in Shift-JIS, where the second byte of 表 is that of a backslash. The agent turns backslashes into slashes.
Wrong: it says `Landed`, and the file is no longer Shift-JIS.
Right: such bytes "survive edits around them. Text that would be garbled in it is refused" (mcp.md).
With CONTROL=1 the comment has other characters.
"""

from desk import *

ada = up()
comment = ("rem 結果\r\n" if CONTROL else "rem 表示\r\n").encode("shift_jis")
create(ada, {"show.bat": comment + b"python tools\\show.py\r\n"})
mcp = Mcp()
mcp("read", path="show.bat")
answer = mcp("edit", path="show.bat", old="\\", new="/", all=True, message="Use slashes")
ada.latest()
data = ada.read("show.bat").data
verdict(data.startswith(comment), answer, data)
