# Input: a held change has two contested files. Bob looks with `ogv conflicts`, and merges what `ogv cat` gives into a directory. Ada lands edits 30 lines away. Bob runs `decide --files DIR`.
# Wrong: "Landed". Her new lines are in no file and no conflict, and the line that she deleted is back. `--file` refuses in the same case.
# Right: conflicts.md: "It refuses a merged file that would undo newer work elsewhere in the file". CONTROL=1 has Ada land before Bob looks.
from single import *

serve()
text = lambda first, last="old\nbackdoor": (
    first + "\n" + "".join(f"line {n}\n" for n in range(30)) + last + "\nend\n"
)
both = lambda content: {"a.txt": content, "b.txt": content}
fill(both(text("1")))
ada, bob = clone("ada", "--key", key("ada")), clone("bob")


def land(copy, content):
    write(copy, both(content))
    return cli("land", "-m", "edit", cwd=copy)


land(ada, text("ada"))
conflict = land(bob, text("bob"))["conflicts"][0]
CONTROL and land(ada, text("ada", "new"))
run("conflicts", cwd=bob)
write(ROOT / "merged", both(run("cat", "a.txt").stdout.replace("ada", "ada and bob")))
CONTROL or land(ada, text("ada", "new"))
done = run("decide", conflict, "--files", ROOT / "merged", cwd=bob)
now, still_open = run("cat", "a.txt").stdout, len(cli("conflicts")["conflicts"])
verdict(
    now.endswith("line 29\nnew\nend\n"),
    f"{(done.stdout or done.stderr)[:19]!r}; the file ends {now.splitlines()[-3:]}, and {still_open} conflicts are open",
)
