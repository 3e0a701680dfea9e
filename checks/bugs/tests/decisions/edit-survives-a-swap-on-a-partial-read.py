# Input: Bob reads a file from line 2 on, and swaps two like records with one `replace`. Ada, who read it before, sets alpha's retries to 9.
# Wrong: both land with no conflict, and it is beta that has retries = 9.
# Right: Ada's edit is held, as it is when Bob reads the whole file (conflicts.md, "How content is sent"), or it stays with alpha.
from desk import *


def record(name, retries=3):
    return f"[[server]]\nname = {name}\nport = 80\ntls = true\nretries = {retries}\n\n"


repo = up()
bob = agent(repo, "bob")
create(repo, {"servers.toml": "# Servers\n\n" + record("alpha") + record("beta")})
mine = repo.read("servers.toml")
bob.latest()
his = bob.read("servers.toml", 0 if CONTROL else 2)
assert not bob.land(
    his.replace(record("alpha") + record("beta"), record("beta") + record("alpha")), message="Swap"
).held
landed = repo.land(mine.replace(record("alpha"), record("alpha", 9)), message="Retry alpha more")
text = tree(repo)["servers.toml"]
verdict(record("beta", 9) not in text, "held:", landed.held, repr(text))
