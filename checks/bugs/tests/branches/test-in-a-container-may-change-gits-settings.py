"""The queue runs in a new container, where namespaces are forbidden. Its key is in the usual place, `~/.config/ogv`.
Its test makes a Git commit, and first runs `git config --global`, as many do.

Wrong: that fails and leaves `~/.gitconfig.lock`, so it fails in every later run, and outside the queue too. The sound branch is never merged.
Right: it is merged, and the user's home is as it was.
CONTROL=1 keeps the key outside the home directory.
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
key = ROOT / "ci.key" if CONTROL else shutil.copy(ROOT / "ci.key", home / ".config/ogv/key.json")
forbid = 'echo 0 > /proc/sys/user/max_user_namespaces && exec setpriv --bounding-set=-sys_admin "$@"'
container = "unshare", "--map-root-user", "sh", "-c", forbid, "sh", "env", f"HOME={home}"
subprocess.run([*container, "true"], check=False).returncode and unset("no container")
test = """git config user.email || git config --global user.email ci@example.org
git init -q && git -c user.name=CI -c user.useConfigOnly=true commit --allow-empty -m x"""
queue = "queue", "--once", "--as", "unit", "--key", key, "--", "sh", "-c", test
answers = [run(*queue, prefix=container) for _ in range(2)]
verdict("src/new" in tree(ada) and os.listdir(home) == [".config"], answers)
