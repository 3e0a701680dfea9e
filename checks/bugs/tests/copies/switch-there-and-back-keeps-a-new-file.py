"""Ada has begun a package, with an empty `__init__.py` and a module, and has landed neither. Bob's branch adds the same `__init__.py`.
She switches to his branch to look at it, and back. Wrong: her `__init__.py` is gone, with no word of it.
Right: she still has both files, if need be because the switch was refused. `CONTROL=1` has him add another file."""

# Known issue: Switching to a branch and back silently deletes your unlanded new file if that branch adds an identical one. [lost work]

from desk import *

ada, work = up(), ROOT / "work"
create(ada, {"README": "Shop\n"})
bob = ogv.connect(key=new_key("bob"))
bob.start_branch("his")
bob.on("his").land(ogv.create("other.py" if CONTROL else "tests/__init__.py", ""), message="Begin the tests")
cli("clone", os.environ["OGV_URL"], work)
put("work/tests/__init__.py", ""), put("work/tests/test_cart.py", "assert True\n")

changes = lambda: [it["path"] for it in cli("status", cwd=work)["changes"]]
before = changes()
said = [execute("switch", name, cwd=work) for name in ("his", "main")]
verdict(changes() == before, before, "became", changes(), [it.stdout + it.stderr for it in said])
