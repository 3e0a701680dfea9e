"""Each kind of conflict is made on main and on a branch, previewed, and decided with `--merge` or else with `--keep`.
Right: `land` suggests `--merge` just where it works, a refusal changes nothing, and `git apply` of a dry run's diff gives the decided tree."""

from story import *

A, B = start("AB")
BASE = {"f": "1 2 3 4", "g": "5 6"}
# The rival's change, the held one, and the files after a merge. `None` deletes a file.
CASES = [
    ({"f": "1 a 3 4"}, {"f": "1 2 b 4"}, {"f": "1 a b 4", "g": "5 6"}),
    ({"f": "1 3 4"}, {"f": "1 2 b 3 4"}, {"f": "1 b 3 4", "g": "5 6"}),
    ({"f": "1 a 3 4"}, {"f": "1 2 b 4", "g": None, "h": "7"}, {"f": "1 a b 4", "h": "7"}),
    ({"f": "1 a 3 4"}, {"f": "1 b 3 4"}, None),
    ({"f": "1 a 2 3 4"}, {"f": "1 b 2 3 4"}, None),
    ({"f": "1 3 4 2"}, {"f": "1 b 3 4"}, None),
    ({"f": None}, {"f": "1 b 3 4"}, None),
    ({"f": "1 a 3 4"}, {"f": None}, None),
    ({"h": "a"}, {"h": "b"}, None),
    ({"f": None}, {"f": "1 b 3 4", "g": "5 b"}, None),
    ({"f": "1 a 3 4"}, {"f": "1 b 3 4", "g": None, "h": "7"}, None),
]


def write(copy, scope, change):
    for name, words in change.items():
        path = ROOT / copy / scope / name
        path.unlink() if words is None else put(path, lines(words))


def ogv_in(copy, who, *args):
    return execute(*args, "--key", who.key, cwd=ROOT / copy)


def listed(folder):
    return {it.name: " ".join(it.read_text().split()) for it in folder.iterdir()}


for branch in (None, "b"):
    for number, (rival, late, merged) in enumerate(CASES):
        scope = f"{branch or 'm'}{number}"
        files(**{f"{scope}/{name}": words for name, words in BASE.items()})
        a, b = f"a-{scope}", f"b-{scope}"
        branch and A.repo.start_branch(scope)
        for copy, who in ((a, A), (b, B)):
            lab.cli(
                "clone",
                os.environ["OGV_URL"],
                copy,
                "--key",
                who.key,
                *(["--branch", scope] if branch else []),
            )
        write(a, scope, rival), write(b, scope, late)
        scene(ogv_in(a, A, "land", "-m", "Rival").returncode == 0)
        landed = ogv_in(b, B, "land", "-m", "Late")
        found = json.loads(ogv_in(a, A, "--json", "conflicts", scope).stdout)["conflicts"]
        if not found:
            # A working copy lands no new file at a path that is taken.
            scene("h" in rival)
            continue
        id, got = found[0]["id"], (branch, rival, late, landed.stderr)
        (f"{id[:12]} --merge" in landed.stderr) == bool(merged) or verdict(False, *got)
        tried = ogv_in(a, A, "decide", id, "--merge", "--dry-run")
        (tried.returncode == 0) == bool(merged) or verdict(False, *got, tried.stdout, tried.stderr)
        if not merged:
            ogv_in(a, A, "decide", id, "--merge").returncode == 1 or verdict(False, *got)
        how = ["--merge"] if merged else ["--keep", "B"]
        diff = ogv_in(a, A, "decide", id, *how, "--dry-run").stdout
        foreseen = ROOT / f"foreseen-{scope}"
        # On a branch, the other files of a held change are in the tree already.
        ogv_in(a, A, "sync")
        shutil.copytree(ROOT / a / scope, foreseen / scope)
        applied = subprocess.run(
            ["git", "apply", "--allow-empty"], input=diff, text=True, cwd=foreseen, check=False
        )
        decided = ogv_in(a, A, "decide", id, *how)
        ogv_in(a, A, "sync")
        result = listed(ROOT / a / scope)
        if (
            applied.returncode
            or decided.returncode
            or listed(foreseen / scope) != result
            or merged not in (None, result)
        ):
            verdict(False, *got, diff, decided.stderr, result)
verdict(True)
