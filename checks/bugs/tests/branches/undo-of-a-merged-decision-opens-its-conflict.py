"""Bob adds a line on a branch, and Ada adds one at the same place on main. She keeps both, submits the branch, and undoes her decision.
Wrong: his line leaves main, and waits in no conflict.
Right: it waits in one, as after any other undone decision. Or the undo is refused, also for a path, and its hint names undos that work.
CONTROL=1 undoes the decision on the branch, with no submit."""

import re

from merged_decision import *

where, decision = keep_both(submits=not CONTROL)
for options in ({}, {"paths": ["f"]}):
    try:
        where.undo(decision.op, **options)
        verdict("bob" in held_authors(where), where.read("f").text)
    except ogv.Error as error:
        refusal = error
refusal.code == "ambiguous" and where.read("f").text == "a\nada\nbob\nb\n" or verdict(False, refusal)
texts = []
for op in re.findall(r"ogv undo (\w+)", refusal.hint):
    undone = where.undo(op)
    texts.append(where.read("f").text)
    where.undo(undone.op)
verdict(texts == ["a\nada\nb\n"] * 2, refusal.hint, texts)
