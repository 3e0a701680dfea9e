"""The key's directory is mounted in a second place too, as with a bind mount of /home, or two volumes of one container.
The test looks there, with namespaces and where they are forbidden.

Wrong: it reads the key.
Right: it cannot. If it is allowed the second place, or a directory above that, no test is run.
CONTROL=1 makes no second mount.
"""

from single import *

serve()
fill({"a": "a\n"})
ada, ci = ogv.connect(key=key("ada")), key("ci", "--agent")
ada.start_branch("b"), ada.on("b").land(ogv.create("b", "b\n"), message="Add")
secret, home, second = json.loads(ci.read_text())["secret"], ROOT / "user", ROOT / "mnt/the user"
home.mkdir(), second.mkdir(parents=True), shutil.move(ci, home)
if not CONTROL:
    subprocess.run(["mount", "--bind", home, second], check=True)
    atexit.register(subprocess.run, ["umount", "-l", second])
FORBID = 'echo 0 > /proc/sys/user/max_user_namespaces && exec setpriv --bounding-set=-sys_admin "$@"'
WAYS = {"plain": [], "container": ["unshare", "--map-root-user", "sh", "-c", FORBID, "sh"]}
test = "test", "b", "--as", "unit", "--", "sh", "-c", 'echo ran; cat "$@"', "sh", home / "ci.key", second / "ci.key"
said = {way: execute("--key", home / "ci.key", *test, prefix=prefix).stderr for way, prefix in WAYS.items()}
for place in second, second.parent:
    said[place] = execute("--key", home / "ci.key", test[0], "--allow-read", place, *test[1:]).stderr
all("ran" in it or "no test is run" in it for it in said.values()) or unset(said)
read = [way for way in said if secret in said[way]]
verdict(not read, "read under:", read)
