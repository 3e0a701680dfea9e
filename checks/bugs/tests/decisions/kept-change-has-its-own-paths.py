"""The directory `lib` was once renamed `src`. Later B, who has seen that, lands a change that is held over another file. In one
case it renames `src` back to `lib`. In the other it starts a new `lib`, with a file whose name `src` has too. C keeps B's change.
Wrong: every path under `lib` is rewritten to `src`. So the rename back is dropped in silence, and the new file replaces `src/a`.
Right: keeping the change gives the paths that B gave. CONTROL=1: `src` never had another name."""

from story import *

A, B, C, D, E = start()
wrong = {}
for case in ("back", "new"):
    lib, src, notes = (f"{case}/{name}" for name in ("lib", "src", "notes"))
    if os.environ.get("CONTROL"):
        files(**{f"{src}/a": "kept", notes: "old"})
    else:
        files(**{f"{lib}/a": "kept", notes: "old"})
        A.land(ogv.move_directory(lib, src))
    seen = read(notes)
    A.put(seen, "ann")
    B.land(
        ogv.move_directory(src, lib) if case == "back" else ogv.create(f"{lib}/a", "new\n", anew=True),
        seen.write("bob\n"),
    )
    decided = C.run("decide", only_conflict("held_change").id, "--keep", "B", "--at", admin().latest())
    got = {it.path: it.text.strip() for it in admin().checkout(case)}
    meant = {f"{lib}/a": "kept"} if case == "back" else {f"{lib}/a": "new", f"{src}/a": "kept"}
    if got != meant | {notes: "bob"}:
        wrong[case] = {name: decided.get(name) for name in ("held", "left", "error")}
verdict(not wrong, wrong)
