"""Input: programs move directories with `each_file`, from Python and over HTTP. Bob, who has seen none of that, adds a file to each.
Right: his files follow, and so does one that came while Python's move was on its way. A directory that is filled again stays as it is, and an undo takes the move back."""

from desk import *

repo = up()
bob, web = agent(repo, "bob"), Http()
names = ["py", "web", "odd", "even", "back"]
create(repo, {f"{name}/{file}": f"{name} {file}\n" for name in names for file in "ab"})
bob.latest()
late = bob.sign(ogv.create("py/late", "late\n"), message="Add")
later = bob.sign(ogv.create("web/late", "late\n"), message="Add")
kept = bob.sign(ogv.create("back/late", "late\n"), message="Add")
move = repo.sign(ogv.move_directory("py", "py2"), message="Move", each_file=True)
bob.land(ogv.create("py/early", "early\n"), message="Add")
repo.send(move)

_, status, saved = web.land(move_directories=[{"path": "web", "to": "web2"}], each_file=True)
if status != 200 or len(saved["outcome"]["files"]) != 2 or saved["outcome"]["held"]:
    verdict(False, saved)
repo.latest()
swap = ogv.move_directory("odd", "even"), ogv.move_directory("even", "odd")
repo.land(*swap, message="Swap", each_file=True)
repo.undo(repo.land(ogv.move_directory("back", "forth"), message="Move", each_file=True).op)

bob.latest()
for change in late, later, kept:
    for conflict in bob.send(change).conflicts:
        cli("decide", conflict, "--all")
got = tree(repo)
right = "back/a back/b back/late even/a even/b odd/a odd/b py2/a py2/b py2/early py2/late web2/a web2/b web2/late"
verdict(list(got) == right.split() and got["odd/a"] == "even a\n" and not list(repo.conflicts()), got)
