# Input: an MCP agent reads `next_id = 41`. Bob raises it to 42. The agent edits another line, and then raises 41 to 42 along with a new file.
# Wrong: "Landed". The two equal edits count once, with no conflict and no remark, so both have taken id 41.
# Right: the change is held in a conflict (as it is without the edit in between), or refused with the lines to read.
from desk import *

repo = up()
bob = agent(repo, "bob")
create(repo, {"ids.toml": "next_id = 41\n#\n#\n#\nowner = a\n"})
mcp = Mcp()
mcp("read", path="ids.toml")
bob.latest()
assert not bob.land(
    bob.read("ids.toml").replace("41", "42"), ogv.create("41-bob.sql", "b\n"), message="Take 41"
).held
if not CONTROL:
    assert mcp("edit", path="ids.toml", old="owner = a", new="owner = b", message="Owner").startswith(
        "Landed"
    )
changes = [{"path": "ids.toml", "old": "41", "new": "42"}, {"path": "41-agent.sql", "content": "a\n"}]
answer = mcp("land", changes=changes, message="Take 41")
files = tree(repo)
verdict(not answer.startswith("Landed"), repr(answer[:60]), files, "conflicts:", len(repo.conflicts()))
