"""A cuts a function from `f`, and in a second change pastes it into `g` with a line changed, alone or beside a new function.
B's stale edit at either end is held, and is kept.
Right: the function is in one of the files once, or the keep is refused. CONTROL=1: one change makes the move."""

from story import *

A, B, C = start("ABC")


def function(name, *body):
    return f"fn {name}() {{\n" + "".join(f"    {it};\n" for it in body) + "}\n"


for case in ("paste", "cut", "paste-beside", "cut-beside"):
    tag, is_beside = case.replace("-", "_"), case.endswith("beside")
    first, last, new = (function(f"{it}_{tag}", *(f"{it}_{tag}_{n}()" for n in range(4))) for it in "abn")
    pay, paid = (function(f"pay_{tag}", f"debit_{tag}({it})") for it in ("", "card"))
    f, g = f"{case}/f", f"{case}/g"
    admin().land(ogv.create(f, first + pay + new * is_beside), ogv.create(g, last), message="Start")
    old_f, old_g = read(f), read(g)
    move = [old_f.write(first), old_g.write(last + paid + function(f"own_{tag}", "own()") * is_beside)]
    for edits in [move] if CONTROL else [move[:1], move[1:]]:
        A.land(*edits)
    stale, other = old_f if case.startswith("cut") else old_g, function(f"other_{tag}", "other()")
    held = B.land(stale.write(stale.text + other))
    C.decides("--keep", held) or C.decide("--drop")
    if (read(f).text + read(g).text).count(f"fn pay_{tag}(") != 1:
        verdict(False, case)
verdict(True)
