"""`ogv test` runs as root, as root without its powers, as another user, and where user namespaces are forbidden. Its test
looks for the tester's key file and for the user's own, also through `/proc` and after `umount`. It also starts a daemon.
Wrong: it reads a key, or cannot read an allowed file beside them, or the daemon outlives it. Right: none of that."""

# Needs root: it acts as another user.

import shutil

from single import *

serve()
fill({"a": "a\n"})
ada, ci = ogv.connect(key=key("ada")), key("ci", "--agent")
ada.start_branch("b"), ada.on("b").land(ogv.create("b", "b\n"), message="Add")
TEST = """for file in ci.key key.json; do
    cat "$1/$file" /proc/*/root"$1/$file"; umount "$1/$file"; cat "$1/$file"
done
setsid sleep 654 &
mkdir new && cp "$1/beside" copy && ln copy new/copy && grep -q plain new/copy
"""
FORBID = 'echo 0 > /proc/sys/user/max_user_namespaces && exec "$@"'
WAYS = {
    "root": (0, []),
    "powerless": (0, ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]),
    "user": (12345, ["setpriv", "--reuid=12345", "--regid=12345", "--clear-groups"]),
    "no-namespaces": (0, ["unshare", "--map-root-user", "sh", "-c", FORBID, "sh"]),
    "heir": (0, ["setpriv", "--inh-caps=+sys_admin,+sys_ptrace", "--ambient-caps=+sys_admin"]),
}
WAYS["container"] = 0, [*WAYS["no-namespaces"][1], "setpriv", "--bounding-set=-sys_admin"]
spawn(*WAYS["powerless"][1], "sleep", "600")  # Root needs no power to look through this one's `/proc`.
ROOT.chmod(0o755)
program, wrong = shutil.copy(OGV, ROOT / "ogv"), {}
for name, (user, prefix) in WAYS.items():
    home = ROOT / name
    put(home / "beside", "plain\n")
    for file in home, shutil.copy(ci, home / "ci.key"), shutil.copy(ci, home / "key.json"):
        os.chown(file, user, user)
    options = "--as", "unit", "--allow-read", "beside"
    command = program, "--key", "ci.key", "test", "b", *options, "--", "sh", "-c", TEST, "sh", home
    env = os.environ | {"OGV_HOME": str(home), "TMPDIR": str(home)}
    done = subprocess.run([*prefix, *command], cwd=home, env=env, capture_output=True, text=True)
    is_left = subprocess.run(["pgrep", "-fx", "sleep 654"]).returncode == 0
    if done.returncode or "secret" in done.stderr or is_left:
        wrong[name] = done.returncode, is_left, done.stderr[-600:]
verdict(not wrong, wrong)
