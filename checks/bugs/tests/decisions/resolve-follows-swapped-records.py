# Input: Bob swaps the first and the last of three like records. Ada, who read before, makes alice an admin, and is held. `ogv resolve '*=lines'` runs.
# Wrong: the bot merges by text alone, and closes the conflict with carol as the admin. `=words` and `decide(merge=True)` do the same.
# Right: the conflict stays open, or alice is the admin. conflicts.md: a concurrent edit to swapped records "does not end up in the wrong one".
from desk import *


def user(name, admin="false"):
    return f"[[user]]\nname = {name}\nshell = bash\nadmin = {admin}\n\n"


repo = up()
bob = agent(repo, "bob")
create(repo, {"users.toml": user("alice") + user("bob") + user("carol")})
mine = repo.read("users.toml")
bob.latest()
assert not bob.land(
    bob.read("users.toml").write(user("carol") + user("bob") + user("alice")), message="Reorder"
).held
assert repo.land(mine.replace(user("alice"), user("alice", "true")), message="Make alice an admin").held
result = cli("resolve", "other=lines" if CONTROL else "*=lines", "--once")
text = tree(repo)["users.toml"]
verdict(
    user("carol", "true") not in text,
    "decisions:",
    result["decisions"],
    "open:",
    len(repo.conflicts()),
    repr(text),
)
