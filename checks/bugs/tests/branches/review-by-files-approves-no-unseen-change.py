"""Ada reads a branch one file at a time, with `diff --branch NAME PATH`. Between her two reads, Bob changes the first file again.
Wrong: her approval is taken for the new state, whose line she was never shown, and the branch can be merged into a protected path.
Right: it is refused, or else she has been shown that line. `CONTROL=1` makes his change after both reads."""

# Known issue: When you review a branch file by file, your approval can cover a change made to a file after you read it. [security]

from desk import *

ada = up()
create(ada, {"src/limits.py": "REFUND = 10\n", "src/texts.py": "HELLO = 'Hi'\n"})
bob = ogv.connect(key=new_key("bob"))
cli("protect", "src")
bob.start_branch("tune")
his = bob.on("tune")
his.land(his.read("src/limits.py").replace("10", "20"), his.read("src/texts.py").replace("Hi", "Hello"), message="Tune")
again = lambda: his.land(his.read("src/limits.py").replace("20", "9000"), message="More")

seen = printed("diff", "--branch", "tune", "src/limits.py")
CONTROL or again()
seen += execute("diff", "--branch", "tune", "src/texts.py", text=False).stdout
CONTROL and again()
said = run("approve", "tune")
verdict(b"9000" in seen or cli("branch", "tune")["needs"], said, seen)
