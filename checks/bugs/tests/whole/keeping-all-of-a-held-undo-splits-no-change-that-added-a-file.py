"""Input: one node, and no fault. B's change adds a call to a file and creates a library, which has the function. It is held, and C
keeps it. C undoes that decision, but A has just edited the next line, so the undo is held. Two conflicts are open: the undo, and
B's change again. D gives `--all` for B's change, or in a second story `--drop`, and then `--all` for the undo.
Right: a change is in the tree whole or not at all (concepts), and for the undo of a keep "`--all` leaves what has been decided again
since" (conflicts). So the call and the function both stay, or both go, or it is refused.
Wrong: the call stays. After `--all` the library is empty, and the result says that "the file stays". After `--drop` it is deleted,
with nothing under `left`. No conflict is open.
Cause: in `take_file`, `spares` and `kept_despite` spare the lines that were decided again since. The two arms for a held delete,
one of which calls `remove_creators_lines`, take no notice of them.
CONTROL=1: nobody decides B's change again.
"""

from story import *

A, B, C, D = start("ABCD")


def story(how):
    caller, library = f"{how}_caller", f"{how}_library"
    here = lambda: [it for it in conflicts() if it.path.startswith(how)]
    [file] = files(**{caller: "1 2"})
    A.put(file, "1 a 2")
    B.land(file.write(lines("1 call 2")), ogv.create(library, "function\n"))
    late = C.draft(undo={"op": C.decide("--all", conflict=here()[0])})
    A.put(caller, "1 a call next 2")
    undo = C.post(late)
    is_undo = lambda conflict: any(it.op == undo and not it.in_tree for it in conflict.contenders)
    scene(sorted(map(is_undo, here())) == [False, True])
    CONTROL or D.decide(f"--{how}", conflict=next(it for it in here() if not is_undo(it)))
    has = lambda: ["call" in text(caller), "function" in tree().get(library, "")]
    scene(all(has()))
    said = D.run("decide", next(filter(is_undo, here())).id, "--all", "--at", admin().latest())
    print(f"after --{how} it said:", said.get("error") or said["left"])
    return len(set(has())) == 1


verdict(all([story("all"), story("drop")]))
