"""A land takes a file for deleted, as a tool is slow to write it again. The next land has it.
Right: the first names the delete. The file is as its author wrote it and has its old authors, on main and on a branch, also if it is
unchanged. It is a new file if it has other text, or after a sync, as when that land is held and merged.
If a colleague has taken the path, both texts are kept."""

from desk import *

ada, OLD, wrong = up(), numbers(9), {}
new_key("bob")
for case in "same", "edited", "other", "branch", "held", "taken":
    copy, path, count = ROOT / case, f"{case}/plan", f"{case}/count"
    create(ada, {path: OLD, count: "0\n"})
    cli("clone", os.environ["OGV_URL"], copy, "--only", case, who="bob")
    case == "branch" and cli("switch", "--new", "topic", cwd=copy)
    (copy / path).unlink()
    named = cli("land", "-m", "Early", cwd=copy)["changes"]
    text = {"same": OLD, "other": "other\n"}.get(case, OLD + "bob\n")
    put(copy / path, text)
    ada.latest()
    if case == "held":
        ada.land(ada.read(count).write("ada\n"), message="Count"), put(copy / count, "bob\n")
    case == "taken" and create(ada, {path: "ada\n"})
    landed = cli("land", "-m", "Saved", cwd=copy)
    if case in ("held", "taken"):
        need(landed["conflicts"], landed)
        cli("sync", "--merge", cwd=copy)
    if case == "taken":
        texts = [it.read_text() for it in (copy / case).iterdir()]
        if text not in texts or "ada\n" not in texts:
            wrong[case] = texts
        continue
    if case == "held":
        put(copy / count, "both\n"), cli("land", "-m", "Merged", cwd=copy)
    cli("sync", cwd=copy)
    hers = sum(line["author"] == "ada" for line in cli("blame", path, cwd=copy)["lines"])
    got = (
        cli("cat", path, cwd=copy)["text"],
        hers,
        cli("status", cwd=copy)["changes"],
        path in json.dumps(named),
    )
    if got != (text, 0 if case in ("other", "held") else 9, [], True):
        wrong[case] = got
verdict(not wrong, wrong)
