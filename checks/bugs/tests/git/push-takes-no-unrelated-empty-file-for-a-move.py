"""A push deletes a package that has only an empty `__init__.py`, and adds another. Meanwhile Ada has worked in the first.
Wrong: her work ends in the second. Right: that has only what was pushed, or the push is refused. With CONTROL=1 the new
`__init__.py` has a line."""

from pushing import *

ada = start({"legacy/__init__.py": "", "app.py": "print(1)\n"})
bob = Clone("bob")
pushed = {"billing/__init__.py": "# Billing\n" if CONTROL else "", "billing/invoice.py": "TAX = 20\n"}
bob("rm", "-qr", "legacy"), bob.commit(pushed)
ada.land(ada.read("legacy/__init__.py").write("from .fax import send\n"), ogv.create("legacy/fax.py", "send = print\n"), message="Fax")
said = bob.run("push", "origin", "HEAD:main")
found = {path: text for path, text in tree(ada).items() if path.startswith("billing/")}
verdict(found == (pushed if said[0] == 0 else {}), said, found)
