# Input: an unrelated pack is lost to damage. In later, sound packs Ada has landed an edit of `a`, and one change to `g` and `h`. The admin runs `accept-loss --yes` once,
# which saves all of that again. Bob's agent keeps trying to write meanwhile: it changes `a` and `b`, and then `g` and `i`.
# Without the fix: Bob reads the old text, and is told that both landed. Ada's edit of `a` is displaced, and Bob's second change stays half in the tree.
# Right: Ada's lines stay, and each change is whole. CONTROL=1 starts Bob after the command.
from rescue import *

serve("ada")
cli("key", "new", f"{ROOT}/bob.key", "--name", "bob")
who("ada").land(*(ogv.create(path, "old\n") for path in "abghi"), message="add")
log = log_of(land_unrelated)
ada = who("ada")
for n in range(1500):
    ada.land(ogv.create(f"work/{n}", "x\n"), message="other work")
for paths in ("a", "gh"):
    ada.land(*(ada.read(path).append("ada\n") for path in paths), message="ada").held and unset("it was held")
damage(log)
told = []


def edit():
    for paths in ("ab", "gi"):
        while True:
            try:
                bob = ogv.connect(server.url, key=f"{ROOT}/bob.key", timeout=0.3)
                files = [bob.read(path) for path in paths]
                edits = [it.append("bob\n") for it in files if "bob" not in it.text]
                told.append((files[0].text, edits and bob.land(*edits, message="bob").held))
                break
            except ogv.Error:
                time.sleep(0.01)


thread = threading.Thread(target=edit, daemon=True)
CONTROL or thread.start()
status, answer = server.admin("accept-loss", "--yes")
(status or answer["given_up"]) and unset(answer)
CONTROL and thread.start()
until(lambda: len(told) == 2, 30) or unset("Bob could not land")


def tree():
    repo = who("ada")
    return {it.path: it.text for it in repo.at(repo.latest()).read_many(list("abghi"))}


def is_right():
    now = tree()
    is_whole = lambda paths: len({"bob" in now[path] for path in paths}) == 1
    return all("ada" in now[path] for path in "agh") and is_whole("ab") and is_whole("gi")


verdict(until(is_right, 15), f"Bob read, and was told `held`: {told}", tree())
