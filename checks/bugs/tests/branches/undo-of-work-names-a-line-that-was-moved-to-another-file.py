"""On a branch, Al writes two lines, and Bob moves one to another file. Al's work is undone, there and once it is merged.
Wrong: the moved line stays, and the result does not say so. Right: it quotes it, or the undo is refused.
CONTROL=1 moves it within its file."""

from desk import *

main, wrong = up(), []
al, bob = agent(main, "al"), agent(main, "bob")
lines = lambda words: "".join(f"{word}\n" for word in words.split())
for name in ("open", "merged"):
    f, g = f"{name}/f", f"{name}/g"
    create(main, {f: lines("1 2 3 4 5"), g: lines("6")})
    main.start_branch(name)
    ops, moved = [], {f: "1 2 3 x 4 5 y"} if CONTROL else {f: "1 2 3 4 5 y", g: "6 x"}
    for who, texts in [(al, {f: "1 x 2 3 4 5 y"}), (bob, moved)]:
        who.latest()
        there = who.on(name)
        edits = [there.read(path).write(lines(words)) for path, words in texts.items()]
        ops.append(there.land(*edits, message="Edit").op)
    main.latest()
    name == "merged" and main.submit(name)
    try:
        said = " ".join(it.reason for it in (main if name == "merged" else main.on(name)).undo(ops[0]).left)
        '"x"' in said or wrong.append((name, said))
    except ogv.Error as error:
        error.code == "ambiguous" or wrong.append((name, error))
verdict(not wrong, wrong)
