"""`src/admins` is a protected list. Bob's branch adds `guest` to it, and a file. That entry is picked onto a hotfix, which is merged.
Ada then reviews Bob's branch. Its diff has only the new file, and she approves. Another reviewed branch removes `guest` from main.
Wrong: Bob's branch now adds `guest` again, with no conflict, and is merged on an approval whose diff had no change of that file.
Right: main does not get `guest` back without a new review. In a file that is no list, the edit is in a conflict, and is dropped.
With CONTROL=1 the file is no list."""

from desk import *

ada = up()
create(ada, {".ogvrules": "# none\n" if CONTROL else "src/admins=all\n", "src/admins": "root\n"})
cli("protect", "src")
bob = ogv.connect(key=new_key("bob"))


def started(name):
    bob.start_branch(name)
    return bob.on(name)


def merge(name):
    ada.approve(name)
    bob.submit(name)


feature = started("feature")
entry = feature.land(feature.read("src/admins").append("guest\n"), message="Let the guest in")
feature.land(ogv.create("src/feature", "feature\n"), message="The feature")
started("hotfix").pick(entry.op)
merge("hotfix")
for conflict in feature.conflicts():
    feature.decide(conflict, drop=True)

shown = [it["path"] for it in cli("diff", "--branch", "feature")["files"]]
cli("approve", "feature")

lock = started("lock-out")
lock.land(lock.read("src/admins").replace("guest\n", ""), message="The guest has left")
merge("lock-out")
need(tree(ada)["src/admins"] == "root\n", tree(ada))

status, said = run("submit", "feature", who="bob")
admins = tree(ada)["src/admins"]
verdict(admins == "root\n" or "src/admins" in shown, "Ada was shown", shown, "submit gave", status, "admins:", admins.split())
