"""However often an import is interrupted and run again, a copy to which nobody has written ends with the bundle's tree.

A copy is restored from a first backup. In the original, the admin then protects `src`, Ada lands 1,500 files elsewhere, and a
branch that changes `src` is approved and merged. The import of a second backup into the copy is killed once it has brought the
rule. The same command is run again.

Wrong: it stops for good at the reviewed merge, because of the rule that it has brought itself.
Right: it ends with the bundle's tree, as it does if it is not interrupted.
CONTROL=1 leaves out the interruption.
"""

# Known issue: An interrupted `bundle import`, when run again, can be blocked permanently by a protection rule that it imported itself. [broken promise]

from rescue import *

serve("ada")
ada = who("ada")
ada.land(ogv.create("src/f", "old\n"), message="start")
cli("bundle", "export", "1.bundle")
cli("protect", "src")
for n in range(1500):
    ada.land(ogv.create(f"docs/{n}", "text\n"), message="more")
ada.start_branch("work", message="work")
ada.on("work").land(ada.on("work").read("src/f").write("new\n"), message="work")
cli("approve", "work"), cli("submit", "work")
cli("bundle", "export", "2.bundle")
use_restored("1.bundle")
if not CONTROL:
    admin = ogv.connect()
    importing = spawn(OGV, "bundle", "import", ROOT / "2.bundle", stdout=subprocess.DEVNULL)
    until(lambda: admin.latest() and admin.rules(), 30, 0.002) or unset("the rule never came")
    importing.kill()
    importing.wait() and cli("cat", "src/f")["text"] == "old\n" or unset("the import had ended")
answer = run("bundle", "import", "2.bundle")
verdict(cli("digest")["tree"] == cli("replay", "2.bundle")["tree"], answer)
