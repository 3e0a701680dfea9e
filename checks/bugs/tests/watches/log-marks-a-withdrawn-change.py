# Input: a change with `if_unchanged` is drafted, Bob edits the line that it replaces, and it is sent. Another one is not disturbed.
# Without the fix: every log lists the first like a change that has landed, though it has changed nothing.
# Right: the command line, Python, HTTP and MCP mark it as withdrawn, in the whole log and in its file's, and mark no other.
from desk import *

repo = up()
create(repo, {"api": "v1\n", "use": "old\n"})
bob, http = agent(repo, "bob"), Http()
for message in ("Untested", "Tested"):
    at = repo.latest()
    change = [{"path": "use", "at": at, "text": f"{message}\n"}]
    _, draft = http("drafts", {"message": message, "change": change, "if_unchanged": {"since": at, "paths": ["api"]}})
    if message == "Untested":
        bob.land(bob.read("use").write("bob\n"), message="Edit")
    _, answer = http("operations", {"operations": http.sign(draft), "outcome": True})
    answer["outcome"]["saved"] == (message == "Tested") or unset(answer)

at, mcp, marked = repo.latest(), Mcp(), {}
for path in ("", "use"):
    text = subprocess.check_output([OGV, "log", "--oneline", *path.split()], cwd=ROOT, text=True)
    for way, lines in (("text", text), ("MCP", mcp("log", path=path))):
        marked[way, path] = ["Untested" in line for line in lines.splitlines() if "withdrawn" in line]
    for way, log in (
        ("JSON", cli("log", *path.split())["operations"]),
        ("HTTP", http("log", path=path, after=at)[1]["items"]),
        (
            "Python",
            [{"message": it.message, "withdrawn": getattr(it, "withdrawn", 0)} for it in repo.log(path)],
        ),
    ):
        marked[way, path] = [it["message"] == "Untested" for it in log if it.get("withdrawn")]
verdict(all(each == [True] for each in marked.values()), marked)
