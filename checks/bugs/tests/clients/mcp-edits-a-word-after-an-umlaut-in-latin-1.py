"""A file is in Latin-1, and has a typing error just after an umlaut. The model edits around the byte that it cannot see.
Wrong: that is refused, and the only way that the answer offers changes the file's encoding.
Right: it lands, and the byte is kept (mcp.md). With CONTROL=1 another word ends in an accent, so the file cannot be GBK.
"""

from desk import *

before = ("name=Müiler\n" + "place=café\n" * CONTROL).encode("latin-1")
up_with({"f": before})
mcp = Mcp()
mcp("read", path="f")
answer = mcp("edit", path="f", old="iler", new="ller", message="Spell")
verdict(printed("cat", "f") == before.replace(b"iler", b"ller"), answer)
