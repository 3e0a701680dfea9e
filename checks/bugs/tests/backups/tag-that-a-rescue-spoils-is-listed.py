# Input: a pack is lost to damage. Later, in sound packs, a program makes the tag v1 and then lands an edit. The admin runs `accept-loss --yes`.
# Right: the tag can still be read, or the command names it. CONTROL=1 lands the edit from another connection.
from rescue import *

serve("ada")
who("ada").land(ogv.create("g", "old\n"), message="add")
log = log_of(land_unrelated)
program = who("ada")
program.tag("v1")
(who("ada") if CONTROL else program).land(who("ada").read("g").write("new\n"), message="after the tag")
damage(log)
done = execute("cluster", "accept-loss", server.dir, "--yes")
done.returncode and unset(done.stderr)
said, read = done.stdout + done.stderr, run("cat", "g", "--at", "v1")
verdict("v1" in said or not read[0], said, read)
