"""An agent's machine has a clock that is a day slow, which ogv corrects by the cluster's. Between the agent's read and its
land, the clock is set right. Its key has eight hours left.
Wrong: the old correction is added to the new time, and the land gets the final error that the key has expired.
Right: it lands. CONTROL=1 leaves the clock alone.
"""

from clocklab import *


def land_after_a_step(key, edit):
    """A program reads `f` while its clock is a day slow. The clock is set right, and it lands. Gives the id or the error."""
    source = f"""
import ogv, sys
repo = ogv.connect(sys.argv[1], key=sys.argv[2])
repo.land(repo.read("f").append("more"), message="Before the step")
file = repo.read("f")
print(flush=True), input()
try:
    print(repo.land(file.{edit}, message="After the step").op)
except ogv.Error as error:
    print("error:", error.code, error)
"""
    set_clock("-1d")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    program = spawn(sys.executable, "-c", source, c.url(), key, env=os.environ | FAKED, **pipes)
    program.stdout.readline() or unset("the program did not connect")
    set_clock("+0")
    return program.communicate("\n", 60)[0].strip() or unset("the program failed")


c = Cluster()
admin = ogv.connect(c.url())
admin.land(ogv.create("f", "old\n"), ogv.create("g", "old\n"), message="Start")
got = land_after_a_step(c.key("bot", "--expires", "8h"), "write('new')")
verdict(not got.startswith("error"), got)
