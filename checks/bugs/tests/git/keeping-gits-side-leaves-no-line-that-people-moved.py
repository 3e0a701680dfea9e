"""Ada moves lines in several edits, and may undo the last. Gil's commit removes or moves those lines too, and is held.
Wrong: keeping his side leaves a line that he has removed, or doubles one. Right: it gives his file."""

from imported import *

lines = lambda text: "".join(f"{word}\n" for word in text.split())
stories = {
    "moved twice": ["6 7 8 9 10 11", "6 7 9 8 10 11", "6 7 9 10 8 11", "6 7 9 10 N 11"],
    "moved back": ["2 3 4 5 6", "2 3 B 4 5 6", "2 3 B 4 5 C 6", "2 B 4 5 C 3 6", "2 3 B 4 5 C 6", "2 B 4 5 C 3 6"],
    "restored": ["4 5 6 7 8", "4 5 6 N 7 8", "4 6 5 N 7 8", "4 N 7 8", "undo", "4 N 7 8"],
}
ada = start_from_git({path: lines(story[0]) for path, story in stories.items()})
for path, story in stories.items():
    last = None
    for text in story[1:-1]:
        last = ada.undo(last.op) if text == "undo" else ada.land(ada.read(path).write(lines(text)), message="Edit")
gits = {path: lines(story[-1]) for path, story in stories.items()}
commit_all(gits, "Gil"), cli("git", "import", "g"), ada.latest()
for conflict in ada.conflicts():
    ada.decide(conflict, keep=next(it.op for it in conflict.contenders if not it.in_tree))
verdict(tree(ada) == gits, tree(ada))
