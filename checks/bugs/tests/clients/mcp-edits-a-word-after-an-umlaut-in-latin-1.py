"""Files are in Latin-1, and have a typing error just after an umlaut. The model edits around the byte that it cannot see.
Wrong: a byte is lost, or the edit is refused and the only way that the answer offers changes the file's encoding.
Right: it lands where the file cannot be GBK, as another word ends in an accent. Where it can, the file is untouched, and
the answer advises a working copy, in which the edit keeps the byte (mcp.md).
"""

from desk import *

files = {"plain": "name=Müiler\nplace=café\n".encode("latin-1"), "doubtful": "name=Müiler\n".encode("latin-1")}
meant = {path: data.replace(b"iler", b"ller") for path, data in files.items()}
up_with(files)
mcp, answers = Mcp(), {}
for path in files:
    mcp("read", path=path)
    answers[path] = mcp("edit", path=path, old="iler", new="ller", message="Spell")
if printed("cat", "doubtful") == files["doubtful"] and "working copy" in answers["doubtful"]:
    cli("clone", os.environ["OGV_URL"], "copy")
    put("copy/doubtful", meant["doubtful"])
    cli("land", "-m", "Spell", cwd=ROOT / "copy")
verdict(all(printed("cat", path) == meant[path] for path in files), answers)
