"""A user's home has the key, a private file, a virtual environment on `PATH`, a file of settings and a cache.
Wrong: a test reads or changes what it was not allowed, or finds what the last has left in its home, or is run though it
could read the key. Right: none of that, and it finds what it was allowed at the usual place under `~`."""

from single import *

serve()
fill({"a": "a\n"})
ada, home = ogv.connect(key=key("ada")), ROOT / "user"
ada.start_branch("b"), ada.on("b").land(ogv.create("b", "b\n"), message="Add")
write(home, {".ssh/id": "private\n", ".toolrc": "settings\n", ".config/ogv/other": ""})
ci = Path(shutil.move(key("ci", "--agent"), home / ".config/ogv"))
subprocess.run([sys.executable, "-m", "venv", "--without-pip", home / "venv"], check=True)
env = {"HOME": str(home), "PATH": f"{home}/venv/bin:{os.environ['PATH']}", "XDG_CACHE_HOME": f"{home}/elsewhere"}
NAMED = "--allow-read", home / ".toolrc", "--allow-write", home / ".cache/tool"


def test(script, *options, key=ci, **more):
    return execute("--key", key, "test", "b", "--as", "unit", *options, "--", "sh", "-ec", script, env=env, **more)


def is_refused(*options):
    done = test("echo has run", *options)
    return done.returncode != 0 and "no test is run" in done.stderr and "has run" not in done.stderr


POOL = "python -c 'import multiprocessing, tempfile; tempfile.mkstemp(); multiprocessing.Lock()'"
passes = lambda *args, **more: test(*args, **more).returncode == 0
got = {
    "has its tools": passes(f'{POOL}; echo > /dev/stderr; mkdir -p "${{XDG_CACHE_HOME:-$HOME/.cache}}/new"'),
    "reads no other file": not passes(f"cat {home}/.ssh/id"),
    "is told why": "--allow-read" in test(f"cat {home}/.ssh/id").stderr,
    "changes no tool": not passes(f"echo > {home}/venv/bin/ogv"),
    "changes no settings": not passes("echo > ~/.toolrc", *NAMED),
    "has what is named": passes("grep -q settings ~/.toolrc; echo kept > ~/.cache/tool/one", *NAMED),
    "keeps the cache": passes("grep -q kept ~/.cache/tool/one", *NAMED),
    "refuses the key's places": all(is_refused("--allow-read", it) for it in (ci, ci.parent, home, "/")),
    "refuses everything": is_refused("--allow-write", "/"),
}
(ROOT / "link").symlink_to(ci.parent)
got["refuses a link"] = is_refused("--allow-read", ROOT / "link")
os.link(ci, home / ".cache/tool/twin")
got["refuses a hard link"] = is_refused(*NAMED)
os.remove(home / ".cache/tool/twin")

for name in "one", "two":
    ada.start_branch(name), ada.on(name).land(ogv.create(name, "a\n"), message="Add"), cli("approve", name)
script = 'mkdir ~/left "$TMPDIR/left"; test ! -e two'
report = cli("--key", ci, "queue", "--once", "--as", "unit", "--", "sh", "-ec", script, env=env)
got["starts afresh"] = [it["name"] for it in report["merged"]] == ["one"]

env["OGV_HOME"] = str(ROOT / "keyless")
piped = {"key": "/dev/stdin", "input": ci.read_text()}
got["is confined with no key file"] = not passes(f"cat {home}/.ssh/id", **piped)
got["is then free if asked"] = passes("cat ~/.ssh/id", "--allow-write", "/", **piped)
verdict(all(got.values()), "it is not so that it:", [name for name, is_so in got.items() if not is_so])
