"""Of 100 changes, numbers 30 to 69 do not build, so the test exits with 125 there. Number 90 is at fault.
Wrong: `bisect` runs the test on each of those 40 in turn, 48 times in all, where `git bisect run` needs 8.
Right: it finds number 90 in at most 25 runs. `CONTROL=1` lets every change build."""

# Known issue: `bisect` tries every change in an untestable stretch one by one, needing far more runs than `git bisect`. [broken promise]

from desk import *

ada = up()
create(ada, {"n": "0\n"})
cli("tag", "good")
for n in range(1, 101):
    ada.land(ada.read("n").replace(f"{n - 1}\n", f"{n}\n"), message=f"Change {n}")
skip = "" if CONTROL else "[ $n -ge 30 -a $n -lt 70 ] && exit 125;"
found = cli("bisect", "--good", "good", "--", "sh", "-c", f"read n < n; {skip} [ $n -lt 90 ]")
named = [it["message"] for it in found["operations"]]
verdict(named == ["Change 90"] and found["tests"] <= 25, named, found["tests"], "runs")
