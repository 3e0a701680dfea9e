"""One seat is down, and the machine of another is rebooted. No node can tell that the second's disk is not an old one.
Wrong: a change to two files holds its client until the timeout, and may land later.
Right: it is soon refused as not saved, with the admin's step. An edit of one file lands, and so does the change once the seat is back."""

import itertools

from storelab import *

c = Cluster()
ada = c.client("ada", timeout=5)
create_apart(ada, {it: "old\n" for it in "abc"})
c.kill("north-1", "west-1")
clear_memory(c.data("west-1"))
c.start("west-1")
until(lambda: c.health("west-1") == "recovering", 40) or unset("west does not serve")
ada.land(ada.read("c").write("new\n"), message="One file")


def refusal_of_two_new_files(name):
    try:
        ada.land(*(ogv.create(f"{name}/{it}", "text\n") for it in "ab"), message=name)
    except ogv.Error as error:
        return error if error.code == "no_majority" and "start or replace" in str(error.hint) else None


names = map(str, itertools.count())
until(lambda: refusal_of_two_new_files(next(names)), 60) or verdict(False, "no change is refused at once")
refusal_of_two_new_files("refused") or verdict(False, "the next is not refused")
c.start("north-1")
c.wait_ready() or unset("north did not come back")
ada = c.client("ada", timeout=30)
until_healed(ada)
ada.land(*(ada.read(it).write("new\n") for it in "ab"), message="Two files")
verdict(not any(it.path.startswith("refused/") for it in ada.ls()), ada.ls())
