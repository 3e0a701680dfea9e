"""Input: a claim creates a file, and also has an empty edit whose `file` is an edit but no `Create`. Reduction ignores that one. The claim is voided.
The bug was: `ogv conflicts` and `GET /v1/conflicts` fail for the whole repository with "there is no file with the id", and the conflict cannot be decided.
That lasts until someone finds that claim and undoes it.
Right: the claim is refused; or the list works, and the conflict can be dropped."""

from guards import *

cluster = Cluster()
admin, agent = cluster.admin, cluster.key("agent", "--agent")
file = (admin.save(edits(create("f", "one\n"))), 0)
no_file = (admin.save(edits(content(file, [([(file, 0, 2)], ["two\n"])]))), 0)
operation = agent.sign(claim(create("new", "text\n"), content(no_file)), stamp=1000)
if agent.post(operation)[0] != 200:
    verdict(True, "refused")
agent.save(step(change := bytes.fromhex(operation["id"]), VOID))
conflict = blake3(b"ogv1 id:\4" + (1000).to_bytes(8, "little") + change).hexdigest()
listed, dropped = run("conflicts"), run("decide", conflict, "--drop")
undone = run("undo", change.hex()) if dropped[0] else dropped
verdict(
    listed[0] == dropped[0] == 0,
    f"conflicts: {listed[::2]}; decide --drop: {dropped[::2]}; undo: {undone[::2]}; conflicts then: {run('conflicts')[0]}",
)
