"""Input: Ada signs moves of directories with `each_file`, and stores the change. Cy restores it and sends it, twice. Bob, who has seen none of that, adds a file to each.
Right: his files follow, as they do if she sends it herself (CONTROL=1). Sending it once more after an undo moves nothing."""

from desk import *

repo = up()
bob, cy = agent(repo, "bob"), ogv.connect()
moves = {"src": "lib", "a b/é": "deep/er"}
create(repo, {f"{name}/{file}": f"{name} {file}\n" for name in moves for file in "ab"})
bob.latest()
late = [bob.sign(ogv.create(f"{name}/late", "late\n"), message="Add") for name in moves]
move = repo.sign(*(ogv.move_directory(*it) for it in moves.items()), message="Move", each_file=True)
send = lambda: repo.send(move) if CONTROL else cy.send(ogv.Change(bytes(move)))
send(), send()
bob.latest()
for change in late:
    for conflict in bob.send(change).conflicts:
        cli("decide", conflict, "--all")
got = list(tree(repo))
records = [it for it in repo.log() if it.message == "Move"]
if got != sorted(f"{to}/{file}" for to in moves.values() for file in ("a", "b", "late")) or len(records) != 1:
    verdict(False, got, records)
repo.undo(move.op)
undone = tree(repo)
send()
verdict("src/a" in undone and tree(repo) == undone and not list(repo.conflicts()), undone, tree(repo))
