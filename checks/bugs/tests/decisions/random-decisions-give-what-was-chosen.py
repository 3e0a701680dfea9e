"""Random conflicts in code, where most lines are equal, as `}` is. Each is decided through the command line, and that is undone.

Input: A and B rewrite one function, and each another. B's edit is held, and so is a tree of edits that are built on it and on each other.
In every eighth case B's text is so long that it is cut into parts. FIRST and CASES in the environment make a longer run.
Right: the file is exactly what the choice means, each line that is one of a kind keeps its writer, and the undo gives A's file again.
"""

import random

from story import *

FUNCTIONS, BLOCKS, COMMON = 10, 4, ["}", "}", "", "return;", "else {"]
WAYS = ["drop", "keep", "all", "file", "tool"]
# Takes each function from whichever side has changed it, the held one first.
put(
    "merge.py",
    """
import os
base, ours, theirs = (open(os.environ[name]).read().split("fn ") for name in ("BASE", "OURS", "THEIRS"))
open(os.environ["MERGED"], "w").write("fn ".join(o if t == b else t for b, o, t in zip(base, ours, theirs, strict=True)))
""",
)
people = A, B, C, D, E = start()


def body(who, length=None):
    """One line that says who wrote it, among equal ones."""
    common = rng.choices(COMMON, k=rng.randrange(5) if length is None else length)
    common.insert(rng.randint(0, len(common)), f"{who}:{rng.getrandbits(48):x}")
    return common


def rendered(changes):
    """The file, where a function's number or the name of a block of B's gives its new lines."""
    parts, out = base | changes, []
    for number in range(FUNCTIONS):
        out += [f"fn {number} {{", *parts[number]]
        for block in range(BLOCKS) if number == contested and "block 0" in parts else ():
            out += [f"B:block {block} {{", *parts[f"block {block}"], f"B:end {block}"]
        out += ["}", ""]
    return "".join(f"{line}\n" for line in out)


def marked(text):
    return sorted(line for line in text.splitlines() if ":" in line)


def difference(meant, got):
    """Empty if they are equal, and otherwise both from where they part."""
    at = len(os.path.commonprefix([meant, got]))
    return meant != got and (at, meant[at : at + 8], len(meant), got[at : at + 8], len(got))


def decide(way, conflict, winner, held, joined):
    """Gives the decision, and the text that it must leave."""
    if way == "drop":
        return E.decide("--drop", conflict=conflict), rendered(winner)
    if way == "keep":
        op, changes = rng.choice(held)
        # An edit in parts is a held change, with which all that is built on it is kept.
        return E.decide("--keep", op, conflict=conflict), rendered(
            winner | (joined if is_in_parts else changes)
        )
    if way == "all":
        both = {contested: winner[contested] + joined[contested]}
        return E.decide("--all", conflict=conflict), rendered(winner | joined | both)
    if way == "tool":
        tool = f"{sys.executable} {ROOT}/merge.py"
        return E.decide("--tool", tool, conflict=conflict), rendered(winner | joined)
    merged = rendered(winner | joined | {contested: joined[contested] + body("E")})
    return E.merge(merged.encode(), conflict), merged


wrong, first = [], int(os.environ.get("FIRST", "0"))
for seed in range(first, first + int(os.environ.get("CASES", "40"))):
    rng, path, way = random.Random(seed), f"case{seed}", WAYS[seed % len(WAYS)]
    base = {number: body("admin") for number in range(FUNCTIONS)}
    contested, *others = rng.sample(range(FUNCTIONS), FUNCTIONS)
    # None of B's equal lines can then be taken for an old one, which would make its rewrite several.
    base[contested] = body("admin", 0)
    admin().land(ogv.create(path, rendered({})), message="Start")
    file = read(path)

    winner = {contested: body("A"), others.pop(): body("A")}
    changes = {contested: [], others.pop(): body("B")} | {f"block {n}": body("B") for n in range(BLOCKS)}
    if is_in_parts := seed % 8 == 7:
        changes["block 0"] += [f"B:{n:0100}" if n % 2 else "}" for n in range(140_000)]
    # Each later edit rewrites a block as the last edit of it left it, and a function of its own.
    signed = [(B, B.repo.sign(file.write(rendered(changes)), message="Edit"), file, changes)]
    last = dict.fromkeys(range(1, BLOCKS), signed[0])
    for block in rng.choices(list(last), k=rng.randrange(5)):
        (_, parent, before, changes), who = last[block], rng.choice(people[1:4])
        changes = changes | {f"block {block}": body(who.name), others.pop(): body(who.name)}
        try:
            after = parent.applied_to(before)
        except ogv.Error as refusal:
            # Nothing can be built on an edit in which equal lines were taken to have moved, until it is saved.
            "brings back lines" in str(refusal) or unset(refusal)
            continue
        signed.append((who, who.repo.sign(after.write(rendered(changes)), message="Edit"), after, changes))
        last[block] = signed[-1]
    A.land(file.write(rendered(winner)))
    held, joined = [], {}
    for who, change, _, changes in signed:
        landed = who.repo.send(change)
        landed.held or unset(f"in case {seed} an edit is not held")
        held.append((landed.op, changes))
        joined |= {
            part: new for part, new in changes.items() if new is not signed[0][3].get(part) or not joined
        }

    [conflict] = admin().conflicts(path)
    E.run("conflicts", path)
    decision, meant = decide(way, conflict, winner, held, joined)
    got = read(path).text
    faults = {
        # Where `--all` puts the equal lines that both sides had left is not promised.
        "text": difference(*map(marked if way == "all" else str.splitlines, (meant, got))),
        "open": admin().conflicts(path),
        "writers": [
            it for it in admin().blame(path) if ":" in it.text and it.text.split(":")[0] != it.author
        ],
    }
    said = E.undo(decision)["said"]
    faults["undo"] = said or read(path).text != rendered(winner) or not admin().conflicts(path)
    if any(faults.values()):
        wrong.append((seed, way, {name: str(fault)[:600] for name, fault in faults.items() if fault}))
lab.verdict(not wrong, *wrong)
