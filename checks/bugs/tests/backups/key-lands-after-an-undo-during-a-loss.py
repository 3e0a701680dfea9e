# Input: a pack is lost to damage. During the alarm, Ada tries to undo an edit that needs nothing lost, and is told that it is kept. Her program has signed one edit
# of that file and one of the lost file. The admin runs `accept-loss --yes`, which saves the sound edit again. Ada clones anew, and lands a new file.
# Without the fix: none of those is ever confirmed, and the undo blocks every land of her key. Right: the edit of the lost file is refused for good, and the rest is saved.
from rescue import *

serve("ada")
who("ada").land(ogv.create("g", "old\n"), ogv.create("h", "old\n"), message="add")
log = log_of(land_unrelated)
ada = who("ada")
sound = ada.land(ada.read("g").write("new\n"), message="sound")
ada.land(ada.read("h").write("new\n"), message="sound")
signed = [ada.sign(ada.read(path).append("more\n"), message="signed") for path in "hx"]
damage(log)
run("undo", sound.op, "--timeout", "3", who="ada")[0] == 75 or unset("the undo was not kept")
until(lambda: not server.admin("accept-loss", "--yes")[0], 30) or unset("the loss was not accepted")


def send(change):
    try:
        return who("ada").send(change).saved
    except ogv.Error as error:
        return error.code


sent = list(map(send, signed))
cli("clone", server.url, "anew", who="ada")
put("anew/mine", "text\n")
lands = [run("land", "-m", "mine", "--timeout", "8", cwd=ROOT / "anew") for _ in range(2)]
verdict(sent == [True, "foreign_token"] and not lands[-1][0] and not run("cat", "mine")[0], sent, *lands)
