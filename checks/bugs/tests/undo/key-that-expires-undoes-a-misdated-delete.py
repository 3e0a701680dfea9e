"""Ada's slow clock is set right just before she deletes a file, so that delete is stamped a day ahead. An agent with a right
clock, whose key has eight hours left, undoes it.
Wrong: the undo takes a stamp after the delete's, and is refused because the agent's key "has expired". So is each repeat.
Right: the file comes back. CONTROL=1 leaves the clock alone.
"""

# Known issue: A key that expires cannot undo a delete whose stamp is beyond its end, as after a clock's step. It is told that it has expired. [broken promise]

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
delete = land_after_a_step(c.key("ada"), "delete()")
delete.startswith("error") and unset(delete)
c.key("bot", "--expires", "8h")
status, answer = run("undo", delete, "--url", c.url(), who="bot")
verdict(status == 0, answer)
