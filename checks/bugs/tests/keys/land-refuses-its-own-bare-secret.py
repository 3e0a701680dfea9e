"""A note has the secret of the very key that lands it, without its public key.
Wrong: it lands, and every reader has the key for good. Right: it is refused. CONTROL=1: the note has the whole key file."""

from desk import *

ada, copy = up(), ROOT / "copy"
create(ada, {"f": "f\n"})
cli("clone", os.environ["OGV_URL"], copy)
text = (ROOT / "home/key.json").read_text()
put(copy / "notes.md", text if CONTROL else json.loads(text)["secret"] + "\n")
said = run("land", "-m", "Notes", cwd=copy)
verdict("notes.md" not in tree(ada), said)
