# Input: an MCP agent reads three like records. Bob swaps the first and the last. The agent edits the title, and then makes alice an admin, quoting her whole record.
# Wrong: "Landed", and carol is the admin. The server merges the edit onto Bob's swap by text alone.
# Right: the edit is held (as it is without the edit of the title), or refused, or alice is the admin.
from desk import *


def user(name, admin="false"):
    return f"[[user]]\nname = {name}\nshell = bash\nadmin = {admin}\n\n"


# A swap also claims the repeated lines around its records, so these differ.
HEAD = "title = a\n# Who may\n# log in\n"
repo = up()
bob = agent(repo, "bob")
create(repo, {"users.toml": HEAD + user("alice") + user("bob") + user("carol")})
mcp = Mcp()
mcp("read", path="users.toml")
bob.latest()
assert not bob.land(
    bob.read("users.toml").write(HEAD + user("carol") + user("bob") + user("alice")), message="Reorder"
).held
if not CONTROL:
    assert mcp("edit", path="users.toml", old="title = a", new="title = b", message="Title").startswith(
        "Landed"
    )
answer = mcp(
    "edit", path="users.toml", old=user("alice"), new=user("alice", "true"), message="Make alice an admin"
)
text = tree(repo)["users.toml"]
verdict(user("carol", "true") not in text, repr(answer[:40]), repr(text))
