# An undo of no paths takes nothing back by HTTP

Area: Clients

**Found by** a reader of the code. A draft with `"paths": []` took back every path.

**Cause.** An empty list was read as a missing one.

**Fix.** It is refused, as in Python.

**Test.** `checks/bugs/tests/clients/http-undo-of-no-paths-takes-nothing-back.py`.

**Cost.** A program that sent an empty list for every path must leave it out.
