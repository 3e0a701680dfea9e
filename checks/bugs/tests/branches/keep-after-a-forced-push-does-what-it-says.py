"""Bob pushes two new files to a branch, amends, and pushes by force. Eve, who has read only the first push, deletes one and
renames the other. Both lands are held, and she keeps her side.
Wrong: the keeps succeed, with the first file still there and the second at both paths. Right: each takes effect, or is refused."""

from pushing import *

ada = start({"README": "A shop\n"})
bob, eve = Clone("bob"), agent(ada, "eve").on("fix")
bob.commit({"debug.cfg": numbers(8), "0007.sql": numbers(5)}), bob.push("HEAD:fix"), eve.latest()
changes = {"debug.cfg": eve.read("debug.cfg").delete(), "0007.sql": eve.read("0007.sql").move("0008.sql")}
bob.commit({"test.py": "A test\n"}, "--amend"), bob.push("--force", "HEAD:fix")
for path, change in changes.items():
    landed = eve.land(change, message="Tidy")
    need(landed.held, "the land is not held")
    [conflict] = cli("conflicts", "--branch", "fix")["conflicts"]
    status, said = run("decide", conflict["id"], "--keep", landed.op, "--branch", "fix")
    expect(status or path not in tree(eve), path, said, tree(eve))
    status and cli("decide", conflict["id"], "--drop", "--branch", "fix")
verdict(list(tree(eve).values()).count(numbers(5)) == 1, tree(eve))
