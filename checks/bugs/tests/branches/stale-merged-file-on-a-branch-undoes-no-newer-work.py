"""Al and Bob clash on a branch, and Ada prepares a merged file. Main then loses one line and gains another, far from the conflict.
She runs `ogv conflicts`, which shows nothing new, and `ogv decide --file`.
Wrong: that takes main's change back on the branch, and so in the merge. No result names the line that returns.
Right: it is refused, as the file "could undo newer work outside the conflict" (commands.md), or that work stays.
With CONTROL=1 it all happens on main."""

from on_branch import *

main = up()
name, ada, al, conflict = clash(main, "1\n2\n3\n4\n5\n6\nhole\n7\n8\n")
put("merged", ada.read("f").text.replace("AL\n", "AL\nBOB\n"))
cy = agent(main, "cy")
cy.land(cy.read("f").write("1\n2\n3\n4\n5\n6\n7\n8\nfix\n"), message="Fix")
cli("conflicts", "--branch", name)
said = run("decide", conflict.id, "--file", "merged", "--branch", name)
verdict(tree(ada)["f"].endswith("6\n7\n8\nfix\n"), tree(ada), said)
