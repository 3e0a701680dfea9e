"""A line is cut from `g` and pasted into `f`, beyond the limits within which ogv ties the two. A stale edit at the paste is kept.
Right: the conflict shows the line, the result counts it as its paster's, and an undo of the keep brings it back. A refusal is right too."""

from story import *

A, B, C, D = start("ABCD")
for case in ("far", "wide", "two-keys", "replacing"):
    f, g, x = f"{case}/f", f"{case}/g", f"x-{case}"
    seen, cut, *others = files(**{f: "0 1 2", g: f"5 {x} 6"}, **{f"{case}/{it}": "1" for it in range(32)})
    A.land(cut.write(lines("5 6")), *(it.write("2\n") for it in others if case == "wide"))
    for other in others[: 8 if case == "far" else 0]:
        A.put(other, "2")
    pasted = f"0 {x} 2" if case == "replacing" else f"0 {x} 1 2"
    paste = (D if case == "two-keys" else A).put(f, pasted)
    held = B.put(seen, "0 b 1 2")
    shown = execute("conflicts", f).stdout
    result = C.run("decide", only_conflict().id, "--keep", held, "--at", admin().latest())
    if "may have been moved" not in result.get("error", ""):
        if f"+ {x}" not in shown or [(it["op"], it["lines"]) for it in result["removed"]] != [(paste, 1)]:
            verdict(False, case, shown, result)
        C.undo(result["op"])
    text(f) == pasted or verdict(False, case, result)
    C.decide("--drop")
verdict(True)
