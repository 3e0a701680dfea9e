"""Ada lands a file after the last backup, and it is exported to Git. The cluster is lost, and is restored from that backup.
Bob lands there, and the same export runs again, and then as a mirror.
Wrong: it exits with 0, and deletes Ada's file from Git's branch, which had the only copy.
Right: it is refused until that branch is imported, which brings her file back."""

from rescue import *

serve("ada", "bob")
who("ada").land(ogv.create("start", "start\n"), message="Start")
cli("bundle", "export", "1.bundle"), cli("git", "export", "m.git")
who("ada").land(ogv.create("adas", "ada\n"), message="Add")
cli("git", "export", "m.git")
use_restored("1.bundle")
who("bob").land(ogv.create("bobs", "bob\n"), message="Add")
files = lambda: git("m.git", "ls-tree", "--name-only", "ogv").split()
status, answer = run("git", "export", "m.git")
status and "adas" in files() or verdict(False, answer, files())
mirror = spawn(OGV, "git", "export", ROOT / "m.git", "--follow", stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
said = mirror.stdout.readline()
mirror.kill(), mirror.wait()
"adas" in files() or verdict(False, said, files())
cli("git", "import", "m.git", "--rev", "ogv"), cli("git", "export", "m.git")
verdict(files() == ["adas", "bobs", "start"] and not cli("conflicts")["conflicts"], files())
