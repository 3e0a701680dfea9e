# Input: Bob's change to two files is held. Ada's rival had also fixed a line far away in b.txt. He merges in his working copy, unsynced, and runs `decide --files .`.
# Wrong: "Landed", and her fix, which he was never shown, is reverted. Every file is compared with the change's first contested file only.
# Right: refused, as it is when the fix is in a.txt. CONTROL=1 puts it there.
from single import *

serve()
text = lambda first, last="off": first + "\n" + "".join(f"line {n}\n" for n in range(30)) + last + "\n"
both = lambda content: {"a.txt": content, "b.txt": content}
fixed = "a.txt" if CONTROL else "b.txt"
fill(both(text("1")))
ada, bob = clone("ada", "--key", key("ada")), clone("bob")
for copy, files in (ada, both(text("ada"))), (ada, {fixed: text("ada", "on")}), (bob, both(text("bob"))):
    write(copy, files)
    landed = cli("land", "-m", "edit", cwd=copy)
assert "off" not in run("conflicts", cwd=bob).stdout
write(bob, both(text("ada and bob")))
done = run("decide", landed["conflicts"][0], "--files", ".", cwd=bob)
last = run("cat", fixed).stdout.splitlines()[-1]
verdict(last == "on", f"{(done.stdout or done.stderr)[:60]!r}; the fixed line is {last!r}")
