# Input: a pack is lost to damage, and the admin accepts that. Later another is lost, and Grace, a second admin, accepts it.
# Without the fix: "two nodes would have rescue ended", and the cluster stays closed. Right: it opens. CONTROL=1 leaves out the first loss.
from rescue import *

serve("ada")
as_grace = ("--key", f"{ROOT}/grace.key")
cli("key", "new", f"{ROOT}/grace.key", "--name", "grace", "--admin")
if not CONTROL:
    damage(log_of(lambda: land_unrelated("first")))
    server.admin("accept-loss", "--yes")[0] and unset("the first loss was not accepted")
damage(log_of(land_unrelated))
answers = [server.admin("accept-loss", how, *as_grace) for how in ("--yes", "--yes", "--reopen")]
write = run("key", "new", f"{ROOT}/new.key", "--name", "new", "--timeout", "10")
verdict(not write[0], *answers, "a write:", write, "a read:", run("ls", "--timeout", "5", who="ada"))
