"""The queue runs in a new container, where namespaces are forbidden. Its key is in the usual place, `~/.config/ogv`.
Its test keeps a build cache outside the tree, as `docs/queue.md` advises: it makes `~/.cache`, and reads what it puts there.

Wrong: Landlock hides the new directory, so the first run fails. The queue then tests main, which passes, as the directory is
no longer new. So the sound branch is blamed with a signed failure, and is not tested again.
Right: it is merged.
CONTROL=1 makes `~/.cache` beforehand.
"""

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, ci = (c.client(name) for name in ("ada", "bob", "ci"))
ada.land(ogv.create("src/app", "app\n"), message="Start")
cli("protect", "src", "--test", "unit", "--tester", "ci")
ada.start_branch("fix"), ada.on("fix").land(ogv.create("src/new", "line\n"), message="Fix")
cli("approve", "fix", who="bob")
home = ROOT / "user"
(home / ".config/ogv").mkdir(parents=True)
CONTROL and (home / ".cache").mkdir()
key = shutil.copy(ROOT / "ci.key", home / ".config/ogv/key.json")
forbid = 'echo 0 > /proc/sys/user/max_user_namespaces && exec setpriv --bounding-set=-sys_admin "$@"'
container = "unshare", "--map-root-user", "sh", "-c", forbid, "sh", "env", f"HOME={home}"
subprocess.run([*container, "true"], check=False).returncode and unset("no container")
test = "mkdir -p ~/.cache/build && cp src/app ~/.cache/build && cat ~/.cache/build/app"
queue = "queue", "--once", "--as", "unit", "--key", key, "--", "sh", "-c", test
answers = [run(*queue, prefix=container) for _ in range(2)]
verdict("src/new" in tree(ada), answers)
