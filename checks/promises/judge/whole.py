"""Whole, Lasting, and landing on a condition."""

from collections.abc import Iterator

from ..cluster import REGIONS
from ..record import Event, markers
from .history import Case, History, Intent, Step

RACE = 3.0  # The documents say "about two seconds".


def in_tree(part: Event, step: Step, taken: set[str], renamed: bool) -> bool | None:
    """Whether one file's share of a change is in the tree, if that can be told. Others have removed `taken`."""
    before, after = markers(part["before"]), markers(part["after"])
    if part["to"] or part["after"] is None:
        places = {path for line in before for path in step.tree.get(line, [])}
        if renamed or before <= taken:
            return None
        return places == {part["to"]} if part["to"] and places else None if part["to"] else not places
    if any(line in step.tree for line in after - before):
        return True
    return False if after - before - taken else None


def split(intent: Intent, step: Step) -> list[str]:
    """The files that are out of the tree, if others of the same change are in it."""
    others = [other for other in step.inside if other is not intent]
    taken = {line for other in others for line in other.takes}
    moved = {
        part["path"]
        for o in others
        for part in o.event.get("parts", [])
        if part["to"] or part["after"] is None
    }
    decided = any(other.what != "edit" for other in others)
    states = {
        part["path"]: in_tree(part, step, taken, decided or bool({part["path"], part["to"]} & moved))
        for part in intent.event["parts"]
    }
    return [path for path, state in states.items() if state is False] if True in states.values() else []


def excuse_for_split(intent: Intent, step: Step) -> str:
    """Each of the exceptions in docs/concepts.md ends in a conflict."""
    kinds = {conflict["kind"] for conflict in step.look["conflicts"]}
    if not all(
        line in step.held
        for line in intent.writes - set(step.tree) - {m for i in step.inside for m in i.takes}
    ):
        return ""
    if "path_taken" in kinds and any(other.what != "edit" for other in step.inside):
        return "a decision or an undo gave a file a path that is taken"
    return ""


def whole(h: History) -> Iterator[Case]:
    for chain in h.scenes.values():
        for intent in chain[-1].inside:
            if len(intent.event.get("parts", [])) < 2 or intent.event["each_file"]:
                continue
            splits = [
                (step, paths) for step in chain if intent in step.inside and (paths := split(intent, step))
            ]
            cases = [
                Case("whole", False, f"{step}: {intent} lacks {paths[:3]}", excuse_for_split(intent, step))
                for step, paths in reversed(splits)
            ]
            yield min(cases, key=lambda case: bool(case.excuse), default=Case("whole", True))
        pending = [c["id"] for c in chain[-1].look["conflicts"] if c["kind"] == "pending_change"]
        yield Case("claims_end", not pending, f"{chain[-1]}: {pending} is still pending")


def verdicts(h: History) -> Iterator[Case]:
    """A published attempt has no other end. With `regional` placement, only the home region publishes."""
    for attempt in (attempt for attempts in h.attempts.values() for attempt in attempts):
        steps = h.steps[attempt]
        if steps["publish"]:
            right = not steps["void"] and not steps["withdraw"]
            yield Case("one_verdict", right, f"{attempt} is published, and also taken back")
        for op in steps["publish"] if h.regional else []:
            regions = h.sealed_in(op)
            yield Case("one_verdict", regions == {REGIONS[0]}, f"{attempt} is published in {regions}")


def displaced(h: History, victim: Intent, step: Step) -> Case:
    """Judges an edit that was reported as landed, and is out of the tree at this step."""
    if victim.what == "edit" and h.publishes(victim):
        return Case("lasting", False, f"{step}: {victim} was published, and is out of the tree")
    contenders = step.waiting[victim]["contenders"]
    winners = [h.owner[c["op"]] for c in contenders if c["in_tree"] and c["op"] in h.owner]
    rivals = [i for i in winners if i in step.new] or [i for i in step.new if i is not victim] or winners
    rivals += winners if victim in step.new else []
    if any(h.parted(one, other) for one in [victim, *rivals] for other in step.inside if other is not one):
        return Case("lasting", False, excuse="on two sides of a partition")

    # For each thing that may have done it: when it was sent, and the times between which it landed.
    causes = {str(rival): (rival.event["t"], *h.landing(rival)) for rival in rivals}
    holds = [hold for op in victim.ops for hold in h.holds[op] if h.graph.has(step.cut, hold)]
    if holds:
        causes["a node's hold on a second copy of it"] = (
            victim.event["t"],
            *h.saved_between(holds, victim.event["t"]),
        )
    if not causes:
        return Case("lasting", False, f"{step}: {victim} is out of the tree, and has no rival")
    since, until = h.landing(victim)
    gap, cause = min((max(start - until, since - end), cause) for cause, (_, start, end) in causes.items())
    if gap < RACE:
        return Case("lasting", False, excuse="a race within about two seconds")
    sent, _, end = causes[cause]
    when = h.fault_at(min(sent, victim.event["t"]), max(until, end))
    detail = f"{step}: {victim} is displaced by {cause}; they landed at least {gap:.1f} s apart, {when}"
    stalled = sent < until + RACE and victim.event["t"] < end + RACE
    return Case("lasting_past_a_stall" if stalled else "lasting", False, detail)


def lasting(h: History) -> Iterator[Case]:
    for chain in h.scenes.values():
        for victim in (i for i in chain[-1].inside if i.landed and i.what != "undo" and h.was_applied(i)):
            case = Case("lasting", True)
            for step in chain:
                if not any(h.graph.has(step.cut, op) for op in h.effective(victim)):
                    continue
                if any(i.target and (i.target is victim or i.target.what != "edit") for i in step.new):
                    break  # An undo may rightly open a conflict again.
                if victim in step.waiting:
                    case = displaced(h, victim, step)
                    break
            yield case
            if case.check == "lasting":
                yield Case("lasting_past_a_stall", True)


def conditional(h: History) -> Iterator[Case]:
    """A change that lands on a condition has seen all that landed before it was sent, and every such change."""
    for chain in h.scenes.values():
        end = chain[-1]
        landed = [i for i in end.inside if i.what == "edit" and i.landed and i.ack]
        for intent in (i for i in landed if i.event["if_unchanged"]):

            def knows(one: Intent, other: Intent) -> bool:
                return any(h.graph.has(h.graph.cut(one.event["base"]), op) for op in h.effective(other))

            missed = [
                other
                for other in landed
                if other is not intent
                and other.ack
                and not knows(intent, other)
                and other.writes <= set(end.tree)
                if other.ack["t"] < intent.event["t"]
                or (other.event["if_unchanged"] and not knows(other, intent))
            ]
            in_cut = any(began - 2 < intent.event["t"] < healed for began, healed, _ in h.cuts if h.regional)
            in_cut = all(h.parted(intent, other) for other in missed) if missed else in_cut
            when = h.fault_at(intent.event["t"], h.landing(intent)[1]) if missed else ""
            detail = f"{end}: {intent} landed without having seen {', '.join(map(str, missed))}, {when}"
            right = not missed or not intent.writes <= set(end.tree)
            yield Case("if_unchanged_in_a_cut" if in_cut else "if_unchanged", right, detail)
