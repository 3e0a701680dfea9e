"""Plants the bugs of bugs.toml in a copy of the tree, and shows that a check catches each.

    python3 checks/planted/plant.py [BUG...]

One build holds them all, and an environment variable switches on one at a time.
Run it with the Python of target/venv, which ./test makes.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
COPY = ROOT / "target/planted"
BUGS = tomllib.loads((HERE / "bugs.toml").read_text())
PACKAGES = [f"ogv-{name}" for name in ("fuzz", "reduce", "server", "sim", "store", "view")]
SWITCH = """
#[doc(hidden)]
pub fn planted(bug: &str) -> bool {
    static ON: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    ON.get_or_init(|| std::env::var("PLANTED").unwrap_or_default()) == bug
}
"""


def planted_files() -> dict[str, bytes]:
    """The tree, with every bug in it."""
    listed = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True).split("\0")[:-1]
    files = {name: (ROOT / name).read_bytes() for name in listed}
    files["crates/core/src/lib.rs"] += SWITCH.encode()
    for bug, about in BUGS.items():
        for file, old, new in about["edits"]:
            switch = f'{"crate" if file.startswith("core/") else "ogv_core"}::planted("{bug}")'
            parts = re.split(r"\s*".join(map(re.escape, old.split())), files[f"crates/{file}"].decode())
            if len(parts) != 2:
                sys.exit(f"{bug}: {file} has {old!r} {len(parts) - 1} times; bring bugs.toml up to date")
            files[f"crates/{file}"] = new.replace("OLD", old).replace("BUG", switch).join(parts).encode()
    return files


def plant() -> None:
    """Only files that differ are written, so a second run builds little."""
    files = planted_files()
    for path in COPY.glob("crates/**/*.rs"):
        if str(path.relative_to(COPY)) not in files:
            path.unlink()
    for name, content in files.items():
        if not (path := COPY / name).exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)


def build() -> dict[str, tuple[str, Path]]:
    """Each test binary that a check needs, with the directory to run it in."""
    names = {about["check"].split()[0] for about in BUGS.values()} - {"second"} | {"reduce"}
    command = ["cargo", "test", "--quiet", "--no-run", "--message-format=json-render-diagnostics"]
    command += ["--target-dir=target", *(f"--package={name}" for name in PACKAGES), "--lib"]
    command += [f"--test={name}" for name in names if not name.startswith("ogv_")]
    built = map(json.loads, subprocess.check_output(command, cwd=COPY).splitlines())
    tests = (it for it in built if it.get("executable"))
    return {it["target"]["name"]: (it["executable"], Path(it["manifest_path"]).parent) for it in tests}


def failures(binaries: dict[str, tuple[str, Path]], check: str, bug: str) -> list[str]:
    """The tests of `check` that fail while `bug` is on."""
    with tempfile.TemporaryDirectory() as bundles:
        env = os.environ | {"PLANTED": bug}

        def run(command: list[str], directory: Path) -> list[str]:
            done = subprocess.run(
                command, cwd=directory, env=env, capture_output=True, text=True, check=False
            )
            failed = re.findall(r"^test (\S+) \.\.\. FAILED|^FAILED (\S+)", done.stdout, re.MULTILINE)
            where = re.findall(r"panicked at (\S+):", done.stdout)[:1]
            return ["".join(test) for test in failed] + where or ["a crash"] * bool(done.returncode)

        if check != "second":
            name, *filters = check.split()
            return run([binaries[name][0], *filters], binaries[name][1])
        env["OGV_BUNDLES"] = bundles
        in_rust = run([binaries["reduce"][0]], binaries["reduce"][1])
        return in_rust + run([sys.executable, "-m", "pytest", "checks/second", "-k", "reduce"], COPY)


def main() -> None:
    plant()
    binaries = build()
    chosen = [(BUGS[bug]["check"], bug) for bug in sys.argv[1:] or BUGS]
    # A check that fails without a bug proves nothing.
    controls = [(check, "") for check in sorted({check for check, _ in chosen})]

    def is_as_expected(trial: tuple[str, str]) -> bool:
        (check, bug), began = trial, time.monotonic()
        failed = failures(binaries, check, bug)
        verdict = f"fails {', '.join(failed)}" if failed else "passes"
        print(f"{bug or 'no bug'}: `{check}` {verdict} ({time.monotonic() - began:.1f} s)", flush=True)
        return bool(failed) == bool(bug)

    with ThreadPoolExecutor(3) as pool:
        verdicts = list(pool.map(is_as_expected, chosen + controls))
    if not all(verdicts):
        sys.exit("a bug went unnoticed, or a check fails without one")


if __name__ == "__main__":
    main()
