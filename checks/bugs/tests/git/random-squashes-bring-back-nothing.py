# Input: many files. People make random edits in each, and Git commits the result with no export to know it by, as a squash whose branch
# is gone. Before that is imported they undo the last edits, or take them back by hand, or leave them. No two lines have one text.
# Right: the import changes no file. Where nothing was taken back it holds nothing, and Git's next change lands. Or it is held whole, if it takes back some of their work. Keeping Git's side then
# leaves each of Git's lines once. The only others are new lines of people's that stand where Git's side changes nothing.
# SEED and FILES choose other stories.
import itertools
import random

from single import *

SEED, FILES = int(os.environ.get("SEED", 1)), int(os.environ.get("FILES", 120))
serve()
repo, G, rng, names = ogv.connect(), ROOT / "g", random.Random(SEED), itertools.count()
ada, paths = repo.with_key(key("ada")), [f"f{n}" for n in range(FILES)]
git(ROOT, "init", "-q", G)


def changed(text):
    lines, new = text.splitlines(keepends=True), f"n{next(names)}\n"
    at = rng.randrange(len(lines))
    match rng.choice(["add", "replace", "remove", "move"]):
        case "add":
            lines.insert(at, new)
        case "replace":
            lines[at] = new
        case "remove":
            del lines[at : at + rng.randint(1, 2)]
        case "move":
            lines.insert(rng.randrange(len(lines)), lines.pop(at))
    return "".join(lines)


def bring(files):
    write(G, files)
    git(G, "add", ".")
    git(G, "commit", "-qm", "Commit")
    cli("git", "import", G)
    ada.latest()
    return {file.path: file.text for file in ada.checkout()}


def edit(path, text):
    file = ada.read(path)
    return [ada.land(file.write(text), message="Edit").op] if text != file.text else []


bring(dict.fromkeys(paths, numbers(12)))
stories, squashed, left, beside = {}, {}, {}, {}
for path in paths:
    texts, ops = [numbers(12)], []
    for _ in range(rng.randint(1, 4)):
        texts.append(changed(texts[-1]))
        ops.append(edit(path, texts[-1]))
    how, kept = rng.choice(["undo", "by hand", "leave"]), rng.randrange(len(ops))
    for op in [op for some in reversed(ops[kept:]) for op in some if how == "undo"]:
        ada.undo(op)
    how == "by hand" and edit(path, texts[kept])
    squashed[path], left[path] = texts[-1], ada.read(path).text
    stories[path] = (how, kept, *(" ".join(it.split()) for it in texts))

tree = bring(squashed)
wrong = {path: f"came in: {tree[path].split()}" for path in paths if tree[path] != left[path]}
calm = [path for path in paths if stories[path][0] == "leave"]
later = {path: changed(squashed[path]) for path in calm}
tree = bring(later)
for path in calm:
    first, old, new = (it.split() for it in (numbers(12), squashed[path], later[path]))
    added, removed = set(old) - set(first), set(first) - set(old)
    # A move takes a line out of its place, and a moved line is its mover's.
    is_moved = lambda before, after: [it for it in before if it in after] != [it for it in after if it in before]
    may_wait = added - set(new) or removed & set(new) or is_moved(old, new) or is_moved(first, old) and set(old) - set(new)
    if ada.conflicts(path) and may_wait and tree[path] == left[path]:
        squashed[path] = later[path]
    elif tree[path] != later[path] or ada.conflicts(path):
        wrong[path] = f"is held: {new}"
for conflict in (held := ada.conflicts()):
    path, gits = conflict.path, next(it for it in conflict.contenders if not it.in_tree)
    ada.decide(conflict, keep=gits.op)
    known = " ".join([numbers(12), squashed[path], *(side.now for side in gits.sides)]).split()
    beside[path] = [line for line in left[path].split() if line not in known]
for path in {it.path for it in held} - set(wrong):
    if sorted(got := ada.read(path).text.split()) != sorted(squashed[path].split() + beside[path]):
        wrong[path] = f"once kept: {got}"
for path in sorted(wrong, key=lambda it: len(stories[it]))[:8]:
    print(path, wrong[path], *stories[path], sep="\n  ")
verdict(
    not wrong and len(held) > FILES // 3, f"{len(wrong)} of {FILES} went wrong, and {len(held)} were held"
)
