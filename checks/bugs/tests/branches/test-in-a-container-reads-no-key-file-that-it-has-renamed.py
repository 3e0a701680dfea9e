"""Where namespaces are forbidden, a test gives the key file a new name by `ln` and `rm`, and fails. It is run twice.

Wrong: the second run reads the key.
Right: it cannot.
CONTROL=1 renames it with `mv`.
"""

from single import *

serve()
fill({"a": "a\n"})
ada, ci = ogv.connect(key=key("ada")), key("ci", "--agent")
ada.start_branch("b"), ada.on("b").land(ogv.create("b", "b\n"), message="Add")
secret, home = json.loads(ci.read_text())["secret"], ROOT / "user"
home.mkdir(), shutil.move(ci, home)
FORBID = 'echo 0 > /proc/sys/user/max_user_namespaces && exec setpriv --bounding-set=-sys_admin "$@"'
container = "unshare", "--map-root-user", "sh", "-c", FORBID, "sh"
rename = "mv ci.key other" if CONTROL else "ln ci.key other && rm ci.key"
test = "test", "b", "--as", "unit", "--", "sh", "-c", f'echo ran; cd "$1"; cat other; {rename}; exit 1', "sh", home
said = "".join(execute("--key", home / "ci.key", *test, prefix=container).stderr for _ in range(2))
"ran" in said or unset(said)
verdict(secret not in said and os.listdir(home) == ["ci.key"], said.replace(secret, "THE KEY"))
