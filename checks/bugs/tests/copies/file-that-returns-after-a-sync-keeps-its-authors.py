"""A land takes a file for deleted, as a tool is slow to write it again. Bob syncs before the tool has done so, and then lands.
Right: the file has its old authors. If Ada has restored and moved it meanwhile, hers stays where it is, and his is a new file."""

from desk import *

ada, OLD, wrong = up(), numbers(9), {}
new_key("bob")
for case in "plain", "moved":
    copy, path = ROOT / case, f"{case}/plan"
    create(ada, {path: OLD, f"{case}/other": "other\n"})
    cli("clone", os.environ["OGV_URL"], copy, "--only", case, who="bob")
    (copy / path).unlink()
    early, wanted = cli("land", "-m", "Early", cwd=copy)["op"], {path: OLD + "bob\n", f"{case}/other": "other\n"}
    if case == "moved":
        ada.latest(), ada.undo(early), ada.land(ada.read(path).move(f"{path}-2"), message="Move")
        wanted[f"{path}-2"] = OLD
    cli("sync", cwd=copy), put(copy / path, OLD + "bob\n"), cli("land", "-m", "Saved", cwd=copy)
    hers = sum(line["author"] == "ada" for line in cli("blame", path, cwd=copy)["lines"])
    ada.latest()
    if (tree(ada, case), hers) != (wanted, 9 if case == "plain" else 0):
        wrong[case] = tree(ada, case), hers
verdict(not wrong, wrong)
