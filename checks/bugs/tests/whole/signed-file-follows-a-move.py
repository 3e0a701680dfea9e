"""Bob signs a change that adds `src/new.py`, alone or with an edit of `src/app.py`. Ann moves `src` to `lib`. A second later Bob sends his change.
Wrong: it lands, with no conflict and nothing in `left`. The tree has `src/new.py` alone in the old directory, and the edited file in `lib`.
Right: docs/conflicts.md says that a file added to the old directory by someone who had not seen the move is held. Following the move is right too."""

import sys

from office import *

sys.excepthook = lambda *error: (
    sys.__excepthook__(*error),
    atexit._run_exitfuncs(),
    os._exit(2),
)  # 2: no scene
up()
ann, bob = Who("ann"), Who("bob")
wrong = {}
for top in ("alone", "with-an-edit"):
    ann.do(ogv.create(f"{top}/src/app.py", "pass\n"), ogv.create(f"{top}/src/util.py", "pass\n"))
    app = bob.read(f"{top}/src/app.py")
    edits = [
        ogv.create(f"{top}/src/new.py", "pass\n"),
        *([] if top == "alone" else [app.append("import new\n")]),
    ]
    signed = bob.sign(*edits, message="Add a module")
    assert not ann.do(ogv.move_directory(f"{top}/src", f"{top}/lib")).held
    time.sleep(1)
    landed, paths = bob.repo.send(signed), [entry.path for entry in ann.ls(top)]
    if f"{top}/src/new.py" in paths and not landed.conflicts:
        wrong[top] = {
            "held": landed.held,
            "left": landed.left,
            "tree": [path.split("/", 1)[1] for path in paths],
        }
verdict(not wrong, wrong)
