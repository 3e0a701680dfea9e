# Input: an MCP agent reads three like records. Bob swaps the first and the last. The agent edits the title, and then makes alice an admin, quoting her whole record.
# Wrong: "Landed", and carol is the admin. The server merges the edit onto Bob's swap by text alone.
# Right: the edit is held (as it is without the edit of the title), or refused, or alice is the admin.
from desk import *


def user(name, admin="false"):
    return f"[[user]]\nname = {name}\nshell = bash\nadmin = {admin}\n\n"


repo = up()
bob, mcp, wrong = agent(repo, "bob"), Mcp(), []
# A swap also claims the repeated lines around its records. Beside those, the edit of the title may be held.
for path, head in {"apart": "title = a\n# Who may\n# log in\n", "beside": "title = a\n#\n#\n"}.items():
    create(repo, {path: head + user("alice") + user("bob") + user("carol")})
    mcp("read", path=path)
    bob.latest()
    swap = bob.read(path).write(head + user("carol") + user("bob") + user("alice"))
    assert not bob.land(swap, message="Reorder").held
    if not CONTROL:
        answer = mcp("edit", path=path, old="title = a", new="title = b", message="Title")
        assert answer.startswith("Landed" if path == "apart" else ("Landed", "Held")), answer
    answer = mcp(
        "edit", path=path, old=user("alice"), new=user("alice", "true"), message="Make alice an admin"
    )
    if user("carol", "true") in (text := tree(repo)[path]):
        wrong.append((path, answer[:40], text))
verdict(not wrong, *wrong)
