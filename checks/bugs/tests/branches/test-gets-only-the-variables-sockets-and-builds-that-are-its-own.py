"""A tester has variables, a daemon's socket, Cargo's credentials and a directory for Cargo's builds.
Right: a test gets what is named and nothing else, no named secret is recorded, and no two tests at once build in one directory."""

from single import *

serve()
fill({"a": "a\n"})
ada, ci, target = ogv.connect(key=key("ada")), key("ci", "--agent"), ROOT / "target"
for name in "one", "two":
    ada.start_branch(name), ada.on(name).land(ogv.create(name, "b\n"), message="Add")
write(ROOT / "user", {".cargo/bin/tool": "", ".cargo/credentials.toml": "token\n"})
env = {"TOKEN": "Correct-Horse-42", "HTTPS_PROXY": f"http://ci:Battery-Staple@{address()}", "RUSTFLAGS": "-Dwarnings"}
env |= {"CARGO_TARGET_DIR": str(target), "PATH": f"{ROOT}/user/.cargo/bin:{os.environ['PATH']}"}
daemon = socket.create_server(f"{ROOT}/daemon.sock", family=socket.AF_UNIX)
hidden = socket.create_server("\0daemon", family=socket.AF_UNIX)


def command(script, *options):
    return "--key", ci, "test", "one", "--as", "unit", f"--allow-read={sys.base_prefix}", *options, "--", "sh", "-ec", script


def passes(*args):
    return execute(*command(*args), env=env).returncode == 0


def recorded(*args):
    passes(*args)
    return json.dumps(cli("branch", "one")["tests"])


def connects(name):
    return f"""{os.path.realpath(sys.executable)} -c 'import socket; socket.socket(socket.AF_UNIX).connect("{name}")'"""


NAMED, BUILDS = ("--allow-env=TOKEN", "--allow-env=HTTPS_PROXY"), f"--allow-write={target}"
said = recorded("echo got $TOKEN $HTTPS_PROXY; exit 1", *NAMED)
got = {
    "lacks other variables": passes('test -z "$TOKEN$HTTPS_PROXY"; test "$RUSTFLAGS"'),
    "has the named ones": passes("test $TOKEN = Correct-Horse-42; echo $HTTPS_PROXY | grep -q Staple", *NAMED),
    "records no secret": "got ***" in said and "Horse" not in said and "Staple" not in said,
    "records no key": "secret" not in recorded(f"cat {key('other')}; exit 1", f"--allow-read={ROOT}/other.key"),
    "lacks other sockets": not passes(connects(ROOT / "daemon.sock")) and not passes(connects("\\0daemon")),
    "has the named socket": passes(connects(ROOT / "daemon.sock"), f"--allow-write={ROOT}/daemon.sock"),
    "lacks Cargo's credentials": passes(f"cat {ROOT}/user/.cargo/bin/tool; ! cat {ROOT}/user/.cargo/credentials.toml"),
}
waits = f'touch "$CARGO_TARGET_DIR/first" {SIGNALS}/began; until test -e {SIGNALS}/go; do sleep 0.05; done'
first = spawn(OGV, *command(waits, BUILDS, ALLOW_SIGNALS), env=os.environ | env, stdout=subprocess.DEVNULL)
until((SIGNALS / "began").exists, 60) or unset("the first test did not begin")
got["builds apart"] = passes('test -d "$CARGO_TARGET_DIR"; ! test -e "$CARGO_TARGET_DIR/first"', BUILDS)
put(SIGNALS / "go", ""), first.wait()
got["keeps its builds"] = passes('test -e "$CARGO_TARGET_DIR/first"', BUILDS)

cli("approve", "one"), cli("approve", "two")
shared = execute("--key", ci, "queue", "--once", "--as", "unit", "--jobs=2", BUILDS, "--", "touch", target / ".rustc_info.json")
got["counts in no shared directory"] = "CARGO_TARGET_DIR" in shared.stderr and len(cli("branch")["branches"]) == 2
verdict(all(got.values()), "it is not so that a test:", [name for name, is_so in got.items() if not is_so])
