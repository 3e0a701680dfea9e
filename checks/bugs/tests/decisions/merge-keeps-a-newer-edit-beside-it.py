# Input: Bob looks at a conflict on line 1, and his merge rewrites lines 1 and 2. Meanwhile Ada lands a change to line 3. He runs `decide --file`.
# Wrong: "Landed", and her line 3 is reverted. The three lines are one hunk of the diff, which touches the conflict, so it is not checked.
# Right: conflicts.md: "It refuses a merged file that would undo newer work elsewhere in the file". CONTROL=1 leaves line 2 alone.
from single import *

serve()
fill({"a.txt": "1\n2\n3\n4\n5\n"})
ada, bob = clone("ada", "--key", key("ada")), clone("bob")


def land(copy, content):
    write(copy, {"a.txt": content})
    return cli("land", "-m", "edit", cwd=copy)


land(ada, "ada\n2\n3\n4\n5\n")
conflict = land(bob, "bob\n2\n3\n4\n5\n")["conflicts"][0]
run("conflicts", cwd=bob)
write(ROOT, {"merged.txt": "ada\nbob\n2\n3\n4\n5\n" if CONTROL else "ada and\nbob 2\n3\n4\n5\n"})
land(ada, "ada\n2\nnewer\n4\n5\n")
done = run("decide", conflict, "--file", ROOT / "merged.txt", cwd=bob)
now = run("cat", "a.txt").stdout
verdict("newer" in now, f"{(done.stdout or done.stderr)[:60]!r}; the file is {now!r}")
