"""Bob has work on a branch. Ada tags main, and later someone closes the branch. She looks for his work as it was at her tag.
branches.md: "`--branch NAME --at CUT` still reads it at any earlier cut", and a read never "falls back to main".
Wrong: `cat`, `log` and `clone` succeed, and show main, so his work seems never to have been there.
Right: they show the branch, or are refused. With CONTROL=1 she gives the tag's token.
"""

from desk import *

ada = up()
create(ada, {"f": "main\n"})
bob = agent(ada, "bob")
bob.start_branch("work")
bob.on("work").land(bob.on("work").read("f").write("branch\n"), message="Bob's work")
cli("tag", "nightly")
cli("close", "work")
at = next(it["token"] for it in cli("tag")["tags"] if it["name"] == "nightly") if CONTROL else "nightly"

cat = execute("cat", "f", "--branch", "work", "--at", at)
log = execute("log", "--oneline", "--branch", "work", "--at", at)
clone = execute("clone", os.environ["OGV_URL"], "copy", "--branch", "work", "--at", at)
wrong = {
    "cat": not cat.returncode and cat.stdout != "branch\n",
    "log": not log.returncode and "Bob's work" not in log.stdout,
    "clone": not clone.returncode and (ROOT / "copy/f").read_text() != "branch\n",
}
verdict(not any(wrong.values()), "shows main:", wrong, repr(cat.stdout), repr(cat.stderr))
