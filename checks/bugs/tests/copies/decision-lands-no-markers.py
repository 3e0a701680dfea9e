# Input: a land is held, and `ogv sync --merge` writes markers into its file. `ogv decide --file` is given that file, and then a copy of it, before they are gone.
# Without the fix: the tree has the markers. Right: both are refused, and the merged file is taken.
from single import *

serve(), key("bob")
fill({"f": numbers(9)})
copy, repo = clone("w", "--key", ROOT / "bob.key"), ogv.connect()
repo.land(repo.read("f").replace("<4>", "ada"), message="First")
put(copy / "f", numbers(9).replace("<4>", "bob"))
conflict = cli("land", "-m", "Second", cwd=copy)["conflicts"][0]
cli("sync", "--merge", cwd=copy)
shutil.copy(copy / "f", ROOT / "aside")
said = [execute("decide", conflict, "--file", file, cwd=copy).stderr for file in ("f", ROOT / "aside")]
put(copy / "f", merged := numbers(9).replace("<4>", "ada\nbob"))
execute("decide", conflict, "--file", "f", cwd=copy)
repo.latest()
text = repo.read("f").text
verdict(all("still has conflict markers" in it for it in said) and text == merged, said, repr(text))
