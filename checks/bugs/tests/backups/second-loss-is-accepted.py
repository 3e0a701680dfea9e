# Input: a pack is lost to damage, and the admin accepts that. Later another is lost, and the admin does the same.
# Without the fix: "two nodes would have rescue KEY", and writes are refused for good. Right: the cluster goes on. CONTROL=1 leaves out the first loss.
from rescue import *

serve("ada")
if not CONTROL:
    damage(log_of(lambda: land_unrelated("first")))
    server.admin("accept-loss", "--yes")[0] and unset("the first loss was not accepted")
damage(log_of(land_unrelated))
answers = [server.admin("accept-loss", how) for how in ("--yes", "--yes", "--reopen")]
write = run("key", "new", f"{ROOT}/new.key", "--name", "new", "--timeout", "10")
verdict(not write[0], *answers, "a write:", write, "a read:", run("ls", "--timeout", "5", who="ada"))
