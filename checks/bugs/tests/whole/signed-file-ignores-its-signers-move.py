# Ada signs a move of src to lib, then a src/README that points there, and sends them in that order.
# Wrong: the README is held, as if she had not seen the move. Right: it lands in src. CONTROL=1: she sends the move before she signs the README.
from desk import *

repo = up()
create(repo, {"src/a.py": "a\n"})
move = repo.sign(ogv.move_directory("src", "lib"), message="Rename")
if CONTROL:
    repo.send(move)
note = repo.sign(ogv.create("src/README", "See ../lib\n"), message="Point there")
assert not repo.send(move).held
landed = repo.send(note)
verdict(list(tree(repo)) == ["lib/a.py", "src/README"], landed)
