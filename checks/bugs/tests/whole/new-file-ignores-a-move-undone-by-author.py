# Bob moves src to lib, and all of his work is undone. Ada creates src/new.py beside an older read.
# Wrong: it lands in lib/, which had ceased to exist. Right: it is in src, as when the move is undone by its id (CONTROL=1).
from desk import *

repo = up()
bob = agent(repo, "bob")
create(repo, {"src/a.py": "a\n", "NEWS": "news\n"})
news = repo.read("NEWS")
bob.latest()
moved = bob.land(ogv.move_directory("src", "lib"), message="Rename")
cli("undo", *([moved.op] if CONTROL else ["--author", "bob"]))
assert list(tree(repo)) == ["NEWS", "src/a.py"]
repo.land(news.append("more\n"), ogv.create("src/new.py", "p\n"), message="Add")
paths = list(tree(repo))
verdict(paths == ["NEWS", "src/a.py", "src/new.py"], paths)
