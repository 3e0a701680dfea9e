"""Nothing dropped, and every line accounted for."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from ..record import markers
from .history import Case, History, Intent, Step, is_named, own_lines


def writers_of(chain: list[Step]) -> dict[str, list[Intent]]:
    found = defaultdict(list)
    for intent in dict.fromkeys(intent for step in chain for intent in step.inside):
        for line in intent.writes:
            found[line].append(intent)
    return found


def news(step: Step) -> str:
    return f"{step}, which adds {', '.join(map(str, step.new[:3])) or 'no request'}"


def is_undone(intent: Intent, step: Step) -> bool:
    undos = (i for i in step.inside if i.target is intent and i.ack and not i.ack.get("left"))
    return any(undo not in step.waiting and not is_undone(undo, step) for undo in undos)


def unsettled(step: Step) -> list[Intent]:
    """What had been dropped by a decision or an undo that has lost a contest, and so may be in the tree again."""
    ops = {c["op"] for i in step.waiting for c in i.event.get("conflict", {}).get("contenders", [])}
    return [i for i in step.inside if ops.intersection(i.ops)] + [i.target for i in step.waiting if i.target]


def stands_for(h: History, intent: Intent) -> set[Intent]:
    """Itself, and those whose work it may hold again, carry or settle."""
    behind = [*intent.carries, *filter(None, [intent.target]), *shown_as_held(h, intent)]
    return {intent}.union(*(stands_for(h, other) for other in behind))


def shown_as_held(h: History, intent: Intent) -> list[Intent]:
    contenders = intent.event.get("conflict", {}).get("contenders", [])
    return [h.owner[c["op"]] for c in contenders if not c["in_tree"] and c["op"] in h.owner]


def kept_by(h: History, intent: Intent) -> list[Intent]:
    """The held contenders of a decision, also if the request makes that decision again by undoing its undo."""
    while intent.target and intent.target.target:
        intent = intent.target.target
    return shown_as_held(h, intent)


def is_without_effect(h: History, intent: Intent, step: Step) -> bool:
    """Whether it has taken no line out of the tree: it drops what is held, or all of it is held itself."""
    if intent.what == "edit":
        return intent in step.waiting and not intent.event["each_file"]
    if intent in step.new and step.new != [intent]:
        return False  # Within one step, a line may be displaced and then dropped.
    if intent.what == "undo":  # After a decision, it is also named for the edits that it holds again.
        others = (other for other in step.inside if other is not intent)
        return intent in step.waiting and all(other.what == "edit" for other in others)
    return intent in step.waiting or (intent in step.new and intent.event["how"] == "drop")


def accounted(h: History, chain: list[Step]) -> Iterator[Case]:
    """A line is in the tree or in a conflict, unless someone who was shown it chose to remove it.

    A choice that is held takes nothing out of the tree.
    A choice is spent once the line has been seen to outlive it, and cannot explain a later loss.
    It is in force again when the decision or undo that had brought the line back is undone, or loses.
    """
    brought: dict[Intent, set[str]] = defaultdict(set)
    for before, step in pairwise(chain):
        for intent in (i for i in step.new if i.what != "edit"):
            # To undo an edit that a decision has kept is to take back what that decision did for it.
            settled = set(before.waiting) - set(step.waiting) if intent.what == "decide" else set()
            for source in {intent}.union(*(stands_for(h, i) for i in [*kept_by(h, intent), *settled])):
                brought[source] |= set(step.tree) - set(before.tree)
    spent: set[tuple[Intent, str]] = set()
    verdicts: dict[str, Case] = {}
    for before, step in pairwise([chain[0], *chain]):
        takers = defaultdict(list)
        for intent in step.inside:
            for line in intent.takes | intent.takes_again:
                takers[line].append(intent)
        spent -= {(intent, line) for intent in unsettled(step) for line in intent.takes}
        for target in (intent.target for intent in step.new if intent.target):
            spent -= {(t, line) for line in brought[target] for t in takers[line] if not is_undone(t, step)}
        powerless = {i for i in step.inside if is_without_effect(h, i, step)}
        if step.new and powerless.issuperset(step.new) and not step.overseen and not step.replaces:
            powerless |= {i for drop in step.new if drop not in step.waiting for i in shown_as_held(h, drop)}
        for line, writer in {line: intent for intent in step.inside for line in intent.writes}.items():
            verdicts.setdefault(line, Case("nothing_dropped", True))
            if line in step.tree:
                spent |= {(taker, line) for taker in takers[line] if taker not in step.waiting}
            elif (
                line not in step.held
                and verdicts[line].held
                and all((t, line) in spent or (t in powerless and line in before.tree) for t in takers[line])
            ):
                check = "nothing_dropped" if all(i.what == "edit" for i in step.new) else "no_line_is_lost"
                if writer.event["via"] == "cli" and step.replaces:
                    check = "replaced_work_stays"
                ending = "it comes back later" if line in chain[-1].visible else "it is still gone at the end"
                verdicts[line] = Case(check, False, f"{news(step)}: {line} of {writer} is nowhere; {ending}")
    yield from verdicts.values()
    for step in chain:
        if any(intent.what != "edit" for intent in step.new):
            yield Case("no_line_is_lost", True)
        if step.replaces:
            yield Case("replaced_work_stays", True)


def lines(h: History) -> Iterator[Case]:
    for chain in h.scenes.values():
        yield from accounted(h, chain)
        writers, verdicts = writers_of(chain), dict[tuple[str, str], Case]()

        def judge(
            check: str, line: str, held: bool, detail: str, verdicts: dict[tuple[str, str], Case] = verdicts
        ) -> None:
            if verdicts.get((check, line), Case(check, True)).held:
                verdicts[check, line] = Case(check, held, "" if held else detail)

        for step in chain:
            where, inside = news(step), set(step.inside)
            for line, paths in step.tree.items():
                count = len(inside.intersection(writers[line]))
                judge("nothing_invented", line, count > 0, f"{where}: nothing that counts wrote {line}")
                judge("nothing_doubled", line, len(paths) <= max(1, count), f"{where}: {line} is in {paths}")
            for text, author, op in (row for rows in step.look["blame"].values() for row in rows):
                line = text.strip()
                right = author == h.graph.signer(op) and author in [writer.who for writer in writers[line]]
                judge("true_authors", line, right, f"{where}: {line} is credited to {author}")
        yield from verdicts.values()


def equal_edits(h: History) -> Iterator[Case]:
    """Of two authors who made the same change, neither is passed over in silence."""
    for chain in h.scenes.values():
        undecided = [step for step in chain if all(intent.what == "edit" for intent in step.inside)]
        for line, writers in writers_of(undecided).items():
            step = undecided[-1]
            authors = [
                row[1] for rows in step.look["blame"].values() for row in rows if row[0].strip() == line
            ]
            for intent in writers if len(writers) > 1 else []:
                right = intent.who in authors or intent in step.named
                yield Case("equal_edits", right, f"{step}: {intent} is neither in the tree nor in a conflict")


def entries(h: History) -> Iterator[Case]:
    """An insertion in a file that .ogvrules names is in the tree at every cut that has it."""
    for chain in (chain for scene, chain in h.scenes.items() if scene.startswith("s/list")):
        for intent in (i for i in chain[-1].inside if i.what == "edit"):
            lacking = [str(s) for s in chain if intent in s.inside and not intent.writes <= set(s.tree)]
            yield Case("entries_land", not lacking, f"{lacking[:1]}: {intent} is not in the tree")


def generated(h: History) -> Iterator[Case]:
    """Until someone decides, a generated file is always a version that one author wrote."""
    for chain in (chain for scene, chain in h.scenes.items() if scene.startswith("s/generated")):
        for step in (step for step in chain if all(i.what == "edit" for i in step.inside)):
            versions = {part["after"] for i in step.inside for part in i.event["parts"]}
            yield Case("never_blended", versions >= {*step.look["files"].values()}, f"{news(step)}: a blend")


def acts(h: History, chain: list[Step]) -> dict[Intent, tuple[Step, Step]]:
    """The scene just before and just after each request that nothing else came near."""
    spans: dict[Intent, list[int]] = defaultdict(list)
    for index, step in enumerate(chain):
        for intent in step.new:
            spans[intent].append(index)
    found = {}
    for intent, (first, *rest) in spans.items():
        last = max([first, *rest])
        if first and all(
            step.new == [intent] and step.overseen <= {intent} for step in chain[first : last + 1]
        ):
            knew = h.graph.cut(intent.event.get("base") or intent.event["knew"])
            before = chain[first - 1]
            ops = [op for earlier in before.inside for op in earlier.ops + h.effective(earlier)]
            if all(h.graph.has(knew, op) for op in ops):
                found[intent] = before, chain[last]
    return found


def edit_does(intent: Intent, before: Step, after: Step) -> Iterator[Case]:
    parts, files = intent.event["parts"], dict(before.look["files"])
    if intent.landed and all(files.get(part["path"]) == part["before"] for part in parts):
        for part in parts:
            files.pop(part["path"], None)
        files |= {part["to"] or part["path"]: part["after"] for part in parts if part["after"] is not None}
        yield Case("edits_do_as_told", files == after.look["files"], f"{after}: {intent} gave other files")


def decision_does(intent: Intent, before: Step, after: Step) -> Iterator[Case]:
    if any(c["kind"] == "path_taken" for c in after.look["conflicts"]):
        return  # The file that it changed may be the one that waits for its path.
    conflict, how, value = (intent.event[part] for part in ("conflict", "how", "value"))
    kept = [c for c in conflict["contenders"] if not c["in_tree"] and (how == "all" or is_named(c, value))]
    wanted = set[str]()
    for contender in kept:
        # A file that it moves is shown whole, with any old lines beside its edits that others have removed since.
        old = {m for side in contender["sides"] for m in markers(side["base"])}
        removed = {m for other in before.inside if contender["op"] not in other.ops for m in other.takes}
        wanted |= own_lines(contender) - ((old & (removed | before.held)) - set(before.tree))
    if how == "all":  # It keeps new lines, and not old ones that a held decision would have put back.
        wanted &= {m for other in before.waiting for m in other.writes}
        wanted -= {m for other in before.inside if other.what == "edit" for m in other.takes}
        # Nor those of a held edit whose undo is held on top of it, since that undo is kept too.
        ops = {c["op"] for c in kept}
        undos = [i for i in before.waiting if i.target and ops & {*i.ops}]

        def undone(intent: Intent) -> bool:
            return any(undo.target is intent and not undone(undo) for undo in undos)

        wanted &= {m for i in before.waiting if not undone(i) for m in i.writes}
    stays = set[str]()
    if how == "keep" and conflict["kind"] == "name" and any(c["proposes"] == "delete" for c in kept):
        # The file goes, with any lines that the same change has put in it.
        sides = (side for c in kept for side in c["sides"] if side["path"] == conflict["path"])
        doomed = {m for side in sides for m in markers(side["text"])}
        wanted -= doomed
        stays = (doomed | markers(conflict["text"])) & markers(after.look["files"].get(conflict["path"]))
    missing = sorted(wanted - set(after.tree))
    right = not missing and not stays and (how != "drop" or before.look["files"] == after.look["files"])
    if how == "text" and conflict["kind"] == "content":
        right = after.look["files"].get(conflict["path"], value) == value
    detail = f"{after}: {intent} on a conflict of kind {conflict['kind']} has another result; not in the tree: {missing}"
    yield Case("decisions_do_as_told", right, detail)


def undo_does(intent: Intent, before: Step, after: Step, then: tuple[Step, Step]) -> Iterator[Case]:
    """What the target removed comes back, unless the result says what was left or another has removed it too."""
    assert intent.target and intent.ack
    if intent.ack.get("left", ["unknown"]):
        return
    others = {m for other in after.inside if other not in (intent, intent.target) for m in other.takes}
    missing = sorted(then[0].visible - then[1].visible - after.visible - others)
    yield Case(
        "undo_restores", not missing, f"{after}: {intent} of {intent.target} does not bring back {missing}"
    )
    if then[1] is before:
        texts = [
            {p: [row[:2] for row in rows] for p, rows in s.look["blame"].items()} for s in (then[0], after)
        ]
        right = texts[0] == texts[1] and then[0].look["files"] == after.look["files"]
        right = right and then[0].visible <= after.visible
        yield Case(
            "undo_restores", right, f"{after}: {intent} of {intent.target}, with nothing between, differs"
        )


def results(h: History) -> Iterator[Case]:
    for chain in h.scenes.values():
        writers, alone = writers_of(chain), acts(h, chain)
        for intent, (before, after) in alone.items():
            if intent.what == "edit":
                yield from edit_does(intent, before, after)
            if intent.what == "edit" or not intent.ack or not intent.landed:
                continue
            if intent.what == "decide":
                yield from decision_does(intent, before, after)
            elif intent.target in alone:
                yield from undo_does(intent, before, after, alone[intent.target])
            if "lost" in intent.ack and not intent.ack["unsure"] and intent.what == "decide":
                told = {*intent.ack["lost"]}
                others = {m for other in before.inside for m in other.takes}
                gone = (set(before.tree) | before.held - others) - after.visible
                silent = [m for m in gone if not told & {writer.who for writer in writers[m]}]
                yield Case(
                    "losses_are_told", not silent, f"{after}: {intent} does not say that it removed {silent}"
                )


def rival_decisions(h: History) -> Iterator[Case]:
    """Two decisions that each keep a side do not lose both sides between them."""
    for chain in h.scenes.values():
        for before, step in pairwise(chain):
            for late in (i for i in step.new if len(step.new) == 1 and i.event.get("how") in ("keep", "all")):
                conflict, knew = late.event["conflict"], h.graph.cut(late.event["base"])
                unseen = [
                    i
                    for i in before.inside
                    if i is not late and not any(h.graph.has(knew, op) for op in i.ops)
                ]
                rivals = [i for i in unseen if i.event.get("conflict", {}).get("id") == conflict["id"]]
                if rivals and rivals == unseen and late in step.inside:
                    shown = {m for c in conflict["contenders"] for m in own_lines(c)} & before.visible
                    wanted = [shown - i.takes for i in (late, *rivals)]
                    right = any(lines <= step.visible for lines in wanted)
                    yield Case(
                        "rival_decisions",
                        right,
                        f"{step}: {late} and {rivals[0]} have each lost what they kept",
                    )
