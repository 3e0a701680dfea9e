"""Bob pushes line 2 of a file to main, and commits line 8. Ada changes that too, or renames the file. He pulls with a merge,
solves the conflict if there is one, and pushes. Nothing was undone or reverted.
Wrong: the push is refused. Right: main gets his line. CONTROL=1 resets to the mirror before the second commit."""

from pushing import *

ada = start({name: numbers(9).replace("<", f"<{name}") for name in "fg"})
bob, wrong = Clone("bob"), {}
pull = lambda: (export(), bob.run("pull", "--no-rebase", "--no-edit", "origin", "main"))
for name, then in ("f", "f"), ("g", "renamed"):
    export(), bob.start_over()
    first = (bob.dir / name).read_text().replace(f"<{name}2>", "first")
    bob.commit({name: first}), bob.push("HEAD:main")
    CONTROL and (export(), bob.start_over())
    bob.commit({name: first.replace(f"<{name}8>", "second")})
    ada.latest()
    file = ada.read(name)
    ada.land(file.replace("<f8>", "Ada's") if name == then else file.move(then), message="Change")
    pull()
    name == then and bob.commit({name: first.replace("<f8>", "second, and Ada's")})
    status, said = bob.run("push", "origin", "HEAD:main")
    if status or "second" not in tree(ada)[then]:
        wrong[then] = said.splitlines()[0]
verdict(not wrong, wrong)
