"""Ada picks Bob's pushed entry onto a branch of her own. He pushes one more commit, or amends twice, and both branches are
submitted, in either order.
Wrong: main has the entry twice. Right: once. CONTROL=1 leaves out his later pushes."""

import itertools

from pushing import *

ada = start({"NEWS": "top\n", ".ogvrules": "NEWS=all\n"})
bob = Clone("bob")
for number, (amends, order) in enumerate(itertools.product((False, True), (1, -1))):
    export(), bob.start_over()
    fix, urgent = names = f"fix-{number}", f"urgent-{number}"
    bob.commit({"NEWS": (bob.dir / "NEWS").read_text() + f"{fix}\n"}), bob.push(f"HEAD:{fix}")
    ada.latest()
    cli("branch", urgent), cli("pick", ada.on(fix).log(limit=1)[0].op, "--branch", urgent)
    for more in range(0 if CONTROL else 1 + amends):
        bob.commit({f"test-{number}": f"{more}\n"}, *["--amend"] * amends), bob.push("--force", f"HEAD:{fix}")
    said = [run("submit", name)[0] for name in names[::order]]
    expect(tree(ada)["NEWS"].split().count(fix) == 1, tree(ada), "exit statuses:", said)
    run("close", names[::order][1])
verdict(True)
