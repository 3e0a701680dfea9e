# Input: Ada changes line 1, and then, far below, fixes a line and deletes one. Bob, unsynced, changes line 1, and is held. He looks with `ogv conflicts`, merges line 1 in a copy of his file, and gives that to `decide --file`.
# Wrong: "Landed". Ada's fix is reverted, and her deleted line is back. Neither was shown to him. His own file, with the same bytes, is refused.
# Right: refused too (conflicts.md: a decision "changes only what was shown to its author"). CONTROL=1 merges in a copy of the tree's file.
from single import *

serve()
text = lambda first, last: first + "\n" + "".join(f"line {n}\n" for n in range(30)) + last + "\nend\n"
fill({"a.txt": text("1", "check = off\nbackdoor")})
ada, bob = clone("ada", "--key", key("ada")), clone("bob")
for last in "check = off\nbackdoor", "check = on":
    write(ada, {"a.txt": text("ada", last)})
    cli("land", "-m", "edit", cwd=ada)
write(bob, {"a.txt": text("bob", "check = off\nbackdoor")})
conflict = cli("land", "-m", "edit", cwd=bob)["conflicts"][0]
assert "check" not in run("conflicts", cwd=bob).stdout
start_from = run("cat", "a.txt").stdout if CONTROL else (bob / "a.txt").read_text()
write(ROOT, {"merged.txt": "both\n" + start_from.split("\n", 1)[1]})
done = run("decide", conflict, "--file", ROOT / "merged.txt", cwd=bob)
now = run("cat", "a.txt").stdout
verdict(
    now.endswith("line 29\ncheck = on\nend\n"),
    f"{done.stdout or done.stderr!r}; the file ends {now.splitlines()[-3:]}",
)
