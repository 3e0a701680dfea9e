"""A file is in Shift-JIS. Its one wide character stands within a Latin word, and its second byte is that of an `x`.
The model takes that `x` for a typing error, and removes it.
Wrong: it says `Landed`, and the file has another character. Right: "an edit that would split a character" is refused (mcp.md).
CONTROL=1: the file also has a word in kana."""

from desk import *

before = b"name=on\xe0xair\n" + "title=テスト\n".encode("shift_jis") * CONTROL
need(len(before.decode("shift_jis").split()[0]) == len("name=on?air"), "it is not one character")
up_with({"f": before})
mcp = Mcp()
need("xair" in mcp("read", path="f"), "its second byte is not shown")
answer = mcp("edit", path="f", old="xair", new="air", message="Spell")
verdict(printed("cat", "f") == before, answer, printed("cat", "f"))
