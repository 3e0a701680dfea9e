
"""In a rush, Ada moves Cy's `tool` to `bin/tool`, and she and Bob write `tool/notes`.
Wrong: Ada's commit in the mirror deletes Cy's file, and the exporter's adds it again, and so has its lines.
Right: `git blame` still names Cy. `CONTROL=1` has the notes elsewhere."""

from concurrent.futures import ThreadPoolExecutor

from single import *

serve()
M, notes = ROOT / "m.git", "notes" if CONTROL else "tool/notes"
ada, bob, cy = (ogv.connect(key=key(name, "--agent")) for name in ("ada", "bob", "cy"))

def catch_up():
    mirror = start([OGV, "git", "export", M, "--follow"], stdout=subprocess.PIPE)
    mirror.stdout.readline(), mirror.kill(), mirror.wait()

def work(n):
    if n != 300:
        return ada.land(ogv.create(f"f{n}", f"{n}\n"), message="Add")
    ada.latest(), ada.land(ada.read("tool").move("bin/tool"), message="Move")
    ada.land(ogv.create(notes, "ada\n"), message="Note")
    bob.latest(), bob.land(bob.read(notes).append("bob\n"), message="Note")

cy.land(ogv.create("tool", "written by cy\n"), message="Add the tool")
catch_up()
list(ThreadPoolExecutor(20).map(work, range(900)))
catch_up()
blame = git(M, "blame", "ogv", "--", "bin/tool")
verdict("(cy " in blame, blame)
