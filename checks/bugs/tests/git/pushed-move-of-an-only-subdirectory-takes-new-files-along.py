"""Bob pushes `git mv src/shop shop`, where `src` has nothing else. Eve, who has not fetched, pushes a new file in `src/shop`.
Wrong: it stays there. Right: it follows the move. CONTROL=1 gives `src` another file."""

from pushing import *

ada = start({f"src/shop/{name}.py": name + numbers(9) for name in "abc"} | ({"src/README": "x\n"} if CONTROL else {}))
bob, eve = Clone("bob"), Clone("eve")
bob("mv", "src/shop", "shop"), bob.commit({}, message="Use a flat layout"), bob.push("HEAD:main")
eve.commit({"src/shop/new.py": "A new module\n"})
status, said = eve.run("push", "origin", "HEAD:main")
files = sorted(tree(ada))
verdict("src/shop/new.py" not in files, f"status {status}:", said.splitlines()[0], "| main has", files)
