"""In a new clone, Bob runs a formatter, which happens to give a version from before the clone. Right: that lands unnamed.
Then he takes the last edit of other files back, which an old backup would do too. Right: each lands only when it is named."""

from desk import *

ada, FORMATTED = up(), {"formatted": 'a = 1\nb = "2"\n'}
FILES = {"line": numbers(9), "sign": "a < b\n", "brackets": "a + b * c\n"}
create(ada, FILES | FORMATTED)
for path, text in {"line": numbers(10), "sign": "a <= b\n", "brackets": "(a + b) * c\n"}.items():
    ada.land(ada.read(path).write(text), message="Fix")
ada.land(ada.read("formatted").replace('b = "2"', "b='2'"), message="Hurry")
ada.land(ada.read("formatted").replace("a = 1", "a=1"), message="Hurry more")
new_key("bob"), cli("clone", os.environ["OGV_URL"], "copy", who="bob")
put("copy/formatted", FORMATTED["formatted"])
(said := run("land", "-m", "Tidy up", cwd=ROOT / "copy"))[0] and verdict(False, said)
for path, text in FILES.items():
    put(f"copy/{path}", text)
    "takes back" in str(said := run("land", "-m", "Edit", cwd=ROOT / "copy")) or verdict(False, path, said)
    run("land", "-m", "Revert", path, cwd=ROOT / "copy")
verdict(tree(ada) == FILES | FORMATTED, tree(ada))
