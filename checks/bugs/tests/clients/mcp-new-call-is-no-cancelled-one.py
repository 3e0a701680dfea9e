# Input: over MCP, the edit `x = 1` -> `x = 2` is saved, and the host's cancellation crosses its answer. The model reads the file, changes it
# back, reads again, and later makes the edit `x = 1` -> `x = 2` anew.
# Wrong: the new call is taken for a repeat of the cancelled one. It answers "Landed" with the old id, and the file keeps `x = 1`.
# Right: the file has `x = 2`, or the answer is not "Landed".
from desk import *

up_with({"limits.toml": b"x = 1\n"})
mcp = Mcp()


def edit(old, new, message):
    mcp("read", path="limits.toml")
    return mcp("edit", path="limits.toml", old=old, new=new, message=message)


need(edit("x = 1", "x = 2", "Raise it").startswith("Landed"), "first edit")
mcp.tell(method="notifications/cancelled", params={"requestId": mcp.id})
time.sleep(1)
need(edit("x = 2", "x = 1", "Lower it").startswith("Landed"), "second edit")
answer, text = edit("x = 1", "x = 2", "Raise it after all"), printed("cat", "limits.toml")
print(f"answer {answer!r}; file {text!r}")
sys.exit(answer.startswith("Landed") and text != b"x = 2\n")
