# Input: Bob writes a whole file: he swaps two like records, and changes one field of one. Ada, who read it before, makes alice an admin.
# Wrong: both land with no conflict, and carol is the admin. The guard for swapped records stops at the first line that differs.
# Right: Ada's edit is held, as it is when Bob only swaps (CONTROL=1), or it stays with alice (conflicts.md, "How content is sent").
from desk import *


def user(name, shell="bash", admin="false"):
    return f"[[user]]\nname = {name}\nshell = {shell}\nquota = 10\nadmin = {admin}\n\n"


repo = up()
bob = agent(repo, "bob")
create(repo, {"users.toml": user("alice") + user("carol")})
mine = repo.read("users.toml")
bob.latest()
assert not bob.land(
    bob.read("users.toml").write(user("carol") + user("alice", "bash" if CONTROL else "zsh")),
    message="Reorder",
).held
landed = repo.land(mine.replace(user("alice"), user("alice", admin="true")), message="Make alice an admin")
text = tree(repo)["users.toml"]
verdict(user("carol", admin="true") not in text, "held:", landed.held, repr(text))
