"""Bob moves or retypes a line that Al has written, removed or moved. Al's edit is then undone: on main, on a branch, and once that is merged.
Wrong: the line is there twice, or is still there or back, and the result does not say so.
Right: the file has it as often as both meant, or the result or the refusal quotes it, or the undo is refused as ambiguous.
A line that the file has had elsewhere all along is not quoted."""

from on_branch import *

# The file at first, after Al and after Bob, and how often `x` should be there in the end.
STORIES = {
    "cut-and-pasted": ("1 x 2 3 4 5 6", "1 2 3 4 5 6", "1 2 3 4 5 x 6", 1),
    "written-and-moved": ("1 2 3 4 5 6", "1 x 2 3 4 5 6 7", "1 2 3 4 x 5 6 7", 0),
    "moved-twice": ("1 x 2 3 4 5 6 7", "1 2 3 4 x a 5 6 7", "1 2 3 4 a 5 6 x 7", 1),
    "moved-and-removed": ("1 x 2 3 4 5 6 7", "1 2 3 4 x a 5 6 7", "1 2 3 4 a 5 6 7", 0),
    "repeated-and-moved-twice": ("1 x 2 3 4 5 6 7 8 x", "1 2 3 x 4 5 6 7 8 x", "1 2 3 4 5 6 x 7 8 x", 2),
    "common": ("1 x 2 3 x 4 5 6", "1 2 3 x 4 5 6", "1 2 3 x 4 5 x 6", 3),
}
main, wrong = up(), []
people = agent(main, "al"), agent(main, "bob")
lines = lambda words: "".join(f"{word}\n" for word in words.split())
for where in ("main", "open", "merged"):
    for story, (first, *later, wanted) in STORIES.items():
        path = f"{where}-{story}"
        create(main, {path: lines(first)})
        name = "main" if where == "main" else main.start_branch(path).name
        ops = []
        for who, words in zip(people, later):
            who.latest()
            ops.append(who.on(name).land(who.on(name).read(path).write(lines(words)), message="Edit").op)
        main.latest()
        where == "merged" and main.submit(name)
        ada = main.on(name) if where == "open" else main
        try:
            said = " ".join(it.reason for it in ada.undo(ops[0]).left)
        except ogv.Error as error:
            if error.code == "ambiguous" and story != "common":
                continue
            said = error.message
        count = ada.read(path).text.split().count("x")
        if (count == wanted) == ('"x"' in said):
            wrong.append((path, count, said))

# A brace that was moved and then removed is named too.
create(main, {"brace": lines("1 } 2 3 4 5")})
move = main.land(main.read("brace").write(lines("1 2 3 4 } 5")), message="Move")
main.land(main.read("brace").write(lines("1 2 3 4 5")), message="Remove")
said = " ".join(it.reason for it in main.undo(move.op).left)
"}" not in main.read("brace").text or '"}"' in said or wrong.append(("brace", said))
verdict(not wrong, wrong)
