"""After a release, main renames a package. One fix then moves a file into it, and another renames a file within it.
Both are picked to the release line.
Wrong: the first goes to main's directory, and the second is refused. Right: both files are beside the package's others."""

from desk import *

ada = up()
create(ada, {"shop/cart.py": "cart\n", "shop/tax.py": "tax\n", "bounds.py": "bounds\n"})
ada.tag("v1"), ada.start_branch("line", from_tag="v1")
whole = ada.land(ogv.move_directory("shop", "store"), message="Rename the package")
for old, new in ("bounds.py", "store/bounds.py"), ("store/tax.py", "store/vat.py"):
    print(run("pick", ada.land(ada.read(old).move(new), message="Move").op, "--branch", "line"))
paths = sorted(tree(ada.on("line")))
ada.start_branch("other", from_tag="v1"), ada.on("other").pick(whole.op)
renamed = sorted(tree(ada.on("other")))
verdict(paths == ["shop/bounds.py", "shop/cart.py", "shop/vat.py"] and "store/cart.py" in renamed, paths, renamed)
