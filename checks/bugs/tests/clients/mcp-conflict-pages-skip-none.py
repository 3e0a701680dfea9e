# Input: 8 conflicts are open. An MCP agent lists them, decides the 4 on the first page, and goes on as the last line says: `page=2`.
# Wrong: "No more.", though 4 are open and were never shown. A page is a position in a new list, so each decision makes it skip one.
# Right: going on shows every conflict that was open all along.
import re

from desk import *

repo = up()
bob, mcp = agent(repo, "bob"), Mcp()
create(repo, {f"f{number}": "old\n" for number in range(8)})
bob.latest()
for file in repo.read_many([f"f{number}" for number in range(8)]):
    bob.land(bob.read(file.path).write("bob\n"), message="First")
    assert repo.land(file.write("ada\n"), message="Second").held
shown, page = set(), {}
while True:
    answer = mcp("conflicts", **page)
    ids = re.findall(r"^conflict (\w+) in", answer, re.MULTILINE)
    shown.update(ids)
    for each in [] if CONTROL else ids:
        assert mcp("decide", id=each, keep="tree", message="Keep the tree").startswith("Landed")
    if not (more := re.search(r"\[more: (\w+)=(.*)\]$", answer)):
        break
    page = {more[1]: json.loads(more[2])}
verdict(len(shown) == 8, len(shown), "of 8 were shown; the last page:", repr(answer[:40]))
