"""A quick Python test keeps its bytecode outside the copy, as the manual advises for caches. Change 9 of 12 alters one digit.
Python trusts its cache while a file has the same path, size and second, and `bisect` writes both versions within one second.
Wrong: it blames another change, or says that the test does not fail. Right: it names change 9, five times of five.
`CONTROL=1` leaves the cache in the copy."""

# Known issue: `bisect` can give a wrong answer when Python's bytecode cache is outside the copy, because it writes different versions within one second. [wrong answer]

from desk import *

ada = up()
create(ada, {"limit.py": "MOST = 5\n", "check.py": "import limit\nraise SystemExit(limit.MOST != 5)\n"})
cli("tag", "good")
for n in range(1, 13):
    change = ada.read("limit.py").replace("5", "6") if n == 9 else ogv.create(f"note{n}", "x\n")
    ada.land(change, message=f"Change {n}")
os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
answers = []
for attempt in range(5):
    cache = {} if CONTROL else {"PYTHONPYCACHEPREFIX": f"{ROOT}/cache"}
    status, found = run("bisect", "--good", "good", "--", sys.executable, "-S", "check.py", env=cache)
    answers.append(found if status else [it["message"] for it in found["operations"]])
verdict(answers == [["Change 9"]] * 5, answers)
