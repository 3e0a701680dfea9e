# Input: one change adds three files of 700 KB, a/x, b/x and c/x. Then `ogv log`, and `ogv log a/x`.
# Wrong: the log says that the change has the one path c/x, and nothing marks the list as partial. So does a/x's own log.
# Right: a change's entry has all of its paths, or says that there are more. With small files it lists all three.
from stress import *

up()
text = ("x" * 99 + "\n") * (70 if CONTROL else 7000)
landed = ogv.connect().land(*[ogv.create(f"{name}/x", name + text) for name in "abc"], message="Three files")
entries = [entry for entry in cli("log")["operations"] if entry["message"] == "Three files"]
paths = sorted(path for entry in entries for path in entry["paths"])
of_file = [(entry["op"][:8], entry["paths"]) for entry in cli("log", "a/x")["operations"]]
verdict(
    paths == ["a/x", "b/x", "c/x"], f"the log lists {paths} for {landed.op[:8]}; the log of a/x is {of_file}"
)
