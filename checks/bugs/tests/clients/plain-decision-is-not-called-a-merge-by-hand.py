"""Three authors change one file in various ways, on main and on a branch. The second's held edit is kept.
Wrong: one of them is told of a merge by hand. Right: the second's edit has landed, and the third's was dropped.
An edit that ogv has merged by words has landed too."""

from desk import *

ada = up()
team, wrong = [agent(ada, name) for name in ("bob", "cy", "di")], []
OLD = b"1\n2\n3\n4\n5\n"
CASES = {
    "lines": [OLD.replace(b"3", it) for it in (b"b", b"c", b"d")],
    "removal": [OLD.replace(b"3", b"b"), OLD.replace(b"3", b"c"), b"1\n2\n4\n5\n"],
    "removals": [OLD.replace(b"3", b"b"), b"1\n4\n5\n", b"1\n2\n5\n"],
    "both": [OLD.replace(b"3", b"b"), b"2\nc\n4\n5\n", b"1\n2\n5\n"],
    "ending": [OLD.replace(b"5\n", it) for it in (b"b\n", b"c", b"d\n")],
    "binary": [b"\0b", b"\0c", b"\0d"],
    "large": [b"\0" + it * (5 << 20) for it in (b"b", b"c", b"d")],
}
create(ada, {f"{name}/{case}": OLD for name in ("main", "work") for case in CASES}), ada.start_branch("work")
for name in "main", "work":
    for case, texts in CASES.items():
        path, sides = f"{name}/{case}", [who.latest() and who.on(name) for who in team]
        files = [side.read(path) for side in sides]
        landed = [side.land(file.write(text), message="Edit") for side, file, text in zip(sides, files, texts)]
        need(landed[1].held and landed[2].held, f"{path} is not held")
        ada.latest()
        ada.on(name).decide(ada.on(name).conflicts(path)[0], keep="cy")
        told = [ada.on(name).wait(it, timeout=60).files[0].reason for it in landed[1:]]
        wrong += [(path, told)] * (told != [None, "a decision dropped it"])

    on, path = ada.on(name), f"{name}/words"
    ada.latest(), create(on, {path: "one two three\n"})
    files = [who.latest() and who.on(name).read(path) for who in team]
    landed = [who.on(name).land(file.replace(word, "new"), message="Edit") for who, file, word in zip(team, files, ("one", "three"))]
    ada.latest(), on.decide(on.conflicts(path)[0], merge=True)
    wrong += [path] * (ada.latest() and on.wait(landed[1], timeout=60).held)
verdict(not wrong, wrong)
