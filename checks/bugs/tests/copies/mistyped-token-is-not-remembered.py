# Input: in a working copy, one `ogv cat a.txt --after TOKEN` whose token has a wrong last letter. It fails, as it should.
# Without the fix: the token that no node ever confirmed is written to .ogv/token. Every later sync, land and log waits out its timeout, and says "try again".
# Right: the next command works. CONTROL=1 gives the token as it was.
from single import *

serve()
fill({"a.txt": "one\n"})
copy = clone("copy")
token = cli("sync", cwd=copy)["token"]
run("cat", "a.txt", "--after", token if CONTROL else token[:-1] + "Z", "--timeout", "2", cwd=copy)
write(copy, {"a.txt": "two\n"})
later = [run(*command, "--timeout", "5", cwd=copy) for command in (["sync"], ["land", "-m", "two"], ["log"])]
verdict(not any(it.returncode for it in later), [(it.args[1], it.returncode, it.stderr[:90]) for it in later])
