"""A queue runs `cargo test` with two jobs and a `CARGO_TARGET_DIR`, on a sound branch and then a broken one. The first job builds first.
Cargo judges a build by relative paths and times, so in one directory the second job would run the first one's program.
Right: the broken branch stays out. `CONTROL=1` has the test choose a directory for each job."""

import pwd

import lab
from single import *

shutil.which("cargo") or unset("there is no cargo")
os.environ.setdefault("RUSTUP_HOME", f"{pwd.getpwuid(os.getuid()).pw_dir}/.rustup")
serve()
fill(
    {
        "Cargo.toml": '[package]\nname = "shop"\nversion = "0.1.0"\nedition = "2021"\n[lib]\ndoctest = false\n',
        "src/lib.rs": "pub fn limit() -> u32 {\n    5\n}\n\n#[test]\nfn is_five() {\n    assert_eq!(limit(), 5);\n}\n",
    }
)
ada, bob, ci = ogv.connect(key=key("ada")), key("bob"), key("ci", "--agent")
cli("protect", "src", "--test", "unit", "--tester", "ci")
ada.latest()
code = ada.read("src/lib.rs")
for name, edit in [("a-sound", code.append("// A note.\n")), ("b-broken", code.replace("    5\n", "    6\n"))]:
    ada.start_branch(name), ada.on(name).land(edit, message=name), cli("--key", bob, "approve", name)
    time.sleep(1.1)

TEST = f"""await() {{ for _ in $(seq 300); do [ -e {SIGNALS}/$1 ] && return; sleep 0.1; done; }}
touch {SIGNALS}/began-$OGV_JOB
if [ $OGV_JOB = 0 ]; then await began-1; else await built; fi
{"export CARGO_TARGET_DIR=$CARGO_TARGET_DIR/$OGV_JOB" if CONTROL else ""}
cargo test --offline; status=$?
touch {SIGNALS}/built; exit $status"""
options = "--once", "--as", "unit", "--jobs", "2", ALLOW_SIGNALS, "--allow-write", ROOT / "target"
status, said = lab.run("--key", ci, "queue", *options, "--", "sh", "-c", TEST, env={"CARGO_TARGET_DIR": f"{ROOT}/target"})
ada.latest()
text = ada.read("src/lib.rs").text
status != 0 or "// A note." in text or unset(f"the sound branch did not merge: {said}")
verdict("    6\n" not in text, said, text)
