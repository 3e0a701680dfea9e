# Input: an early pack with one unrelated file is lost to damage. In later, sound packs Grace was made admin, the founder's key was revoked and deleted, and Ada landed work.
# Grace follows the manual: `accept-loss --yes`, and again. Without the fix: her key is unknown from then on, so Ada's work is gone for good, and the repository has no admin.
# Right: the later work is saved again, or the command is refused before it gives anything up. CONTROL=1 grants Grace before the pack that is lost.
from rescue import *

serve("ada")
as_grace = ("--key", f"{ROOT}/grace.key")
grant = lambda: cli("key", "new", f"{ROOT}/grace.key", "--name", "grace", "--admin")
CONTROL and grant()
log = log_of(land_unrelated)
CONTROL or grant()
cli("key", "revoke", "admin", *as_grace)
shutil.copy(ROOT / "grace.key", ROOT / "home/key.json")  # The founder has left.
for n in range(5):
    who("ada").land(ogv.create(f"work{n}", "x\n"), message="later work")
damage(log)
answers = [server.admin("accept-loss", "--yes", *as_grace) for _ in range(2)]
files = [it["path"] for it in cli("ls", "--key", f"{ROOT}/ada.key")["files"]]
verdict("work4" in files, f"the tree has {files};", answers, run("key", "list", *as_grace))
