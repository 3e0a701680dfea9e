"""A program reads a pushed file on a branch. Bob pushes one more commit, and the program lands an edit with `remake`.
Wrong: there is no such file. Right: the edit is saved. CONTROL=1 leaves out the second push."""

from pushing import *

ada = start({"README": "A shop\n"})
bob = Clone("bob")
bob.commit({"new.py": numbers(9)}), bob.push("HEAD:fix"), ada.latest()
on, edit = ada.on("fix"), lambda file: file.replace("<5>", "five")
file = on.read("new.py")
if not CONTROL:
    bob.commit({"test.py": "A test\n"}), bob.push("HEAD:fix")
try:
    verdict(on.land(edit(file), message="Spell it out", remake=edit).saved)
except ogv.Error as error:
    verdict(False, error.code, error, "| the branch has", sorted(tree(on)))
