"""Bob's branch `fix` is merged, and his copy stays on it. Cy starts a new branch of that name, which Ada approves. Bob lands again.
Wrong: his unrelated edit is `Landed` on Cy's branch, which he has never seen, and her approval lapses.
Right: Cy's branch is as it was, until Bob asks to join it. `CONTROL=1` gives her branch another name."""

# Known issue: A working copy left on a merged branch lands on someone else's new branch of the same name, cancelling its approval. [wrong answer]

from desk import *

ada, work, name = up(), ROOT / "work", "other" if CONTROL else "fix"
create(ada, {"a.txt": "a\n", "b.txt": "b\n", "c.txt": "c\n"})
new_key("bob")
cy = ogv.connect(key=new_key("cy"))
cli("clone", os.environ["OGV_URL"], work, who="bob")
put("work/a.txt", "a, mended\n")
cli("land", "-m", "Mend a", "--branch", "fix", cwd=work)
cli("submit", "fix")

cy.start_branch(name)
hers = cy.on(name)
hers.land(hers.read("b.txt").append("mended\n"), message="Mend b")
cli("approve", name)
before = cli("branch", name)

put("work/c.txt", "half an idea\n")
said = execute("land", "-m", "Try something", cwd=work)
after = cli("branch", name)
verdict(after["state"] == before["state"], said.stdout + said.stderr, after["authors"], after["files"])
