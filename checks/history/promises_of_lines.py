"""Checks that every line is accounted for, and that changes land whole and stay. They judge the authors' workshop.

A *scene* is an era's files and conflicts at one cut. An *act* is what an author meant, was shown and was told.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cache

from .model import History, Violation, violation
from .record import Json

Found = Iterator[Violation]
LATE_S = 2
STALL_S = 1
AWAITS_A_HOLD_S = 1.5
MENDED_S = 5
"""The manual says about a round trip. This allows for a busy machine."""
SAVED = (True, None)
"""An act that was never confirmed may be saved."""


def written(act: Json) -> set[str]:
    return {line for lines in act["adds"] for line in lines}


def in_tree(scene: Json) -> set[str]:
    return {text.rstrip("\r\n") for lines in scene["files"].values() for text, _ in lines}


def standing(contender: Json) -> set[str]:
    """What keeping it keeps. If it is in the tree, that is only what has not been rewritten since."""
    lines = set(contender["lines"])
    return lines & set(contender["around"]) if contender["in_tree"] else lines


class Account:
    """Which acts may have taken each line out of the tree and out of every conflict."""

    def __init__(self, history: History) -> None:
        self.acts = {act["mark"]: act for act in history.events("act") if act["saved"] in SAVED}
        self.by_era: dict[str, list[Json]] = defaultdict(list)
        self.removers: dict[str, list[Json]] = defaultdict(list)
        self.undos: dict[str, list[Json]] = defaultdict(list)
        for act in self.acts.values():
            self.by_era[act["era"]].append(act)
            self.undos[act.get("undoes", "")].append(act)
            for line in self.removable(act):
                self.removers[line].append(act)

    def removable(self, act: Json) -> set[str]:
        """What its author chose to remove, or for a decision, was shown and did not keep."""
        if act["kind"] == "undo":
            return self.brought(self.acts[act["undoes"]])
        if act["kind"] != "decide" or act["how"] == "all":
            return set(act["removes"])
        conflict, lines = act["shown"], set()
        if act["how"] == "drop" and conflict["kind"] in ("content", "held_change"):
            held = [each for each in conflict["contenders"] if not each["in_tree"]]
            lines = {
                line
                for each in held
                if each["mark"] in self.acts
                for line in written(self.acts[each["mark"]])
            }
            return lines | {line for each in held for line in each["lines"] if line not in each["around"]}
        for place, each in enumerate(conflict["contenders"]):
            lines |= {*each["lines"], *each["around"]}
            if (act["how"] != "keep" or place != act["kept"]) and each["mark"] in self.acts:
                lines |= written(self.acts[each["mark"]])
        if conflict["kind"] != "content":
            lines |= set(conflict["text"])
        if act["how"] == "keep":
            return lines - {it for each in self.kept_sides(act) for it in standing(each)}
        if act["how"] != "content" or conflict["kind"] != "content":
            return lines
        return lines - set(conflict["text"]) - {it for each in conflict["contenders"] for it in each["lines"]}

    def kept_sides(self, decision: Json) -> list[Json]:
        """The contenders of the change that it kept. Those that one undo has held again share its mark, and are rivals."""
        contenders = decision["shown"]["contenders"]
        kept = contenders[decision["kept"]]
        same = [each for each in contenders if each["mark"] == kept["mark"]]
        if self.acts.get(kept["mark"], {}).get("kind") != "undo":
            return same
        if decision["shown"]["kind"] == "content":
            return [kept]
        # The undo's own edit is in the tree, against the change that it has held again.
        return [each for each in same if each["in_tree"] == kept["in_tree"]]

    def brought(self, act: Json) -> set[str]:
        """What undoing it may remove. The lines that a decision took in go back to a conflict instead."""
        return self.removable(self.acts[act["undoes"]]) if act["kind"] == "undo" else written(act)

    def may_be_gone(self, line: str, scene: Json) -> bool:
        return any(act["start"] < scene["end"] for act in self.removers[line])

    def ended_before(self, scene: Json) -> list[Json]:
        """The acts that a scene must have."""
        acts = self.by_era[scene["era"]] if scene["complete"] else []
        return [act for act in acts if act["saved"] and act["end"] < scene["start"]]


@cache
def account(history: History) -> Account:
    return Account(history)


def lines_are_there_once(history: History) -> Found:
    for scene in history.events("scene"):
        for path, lines in scene["files"].items():
            for line, count in Counter(text.rstrip("\r\n") for text, _ in lines).items():
                if count > 1:
                    yield violation(f"{line!r} is in {path} {count} times", scene)


def lines_keep_their_writers(history: History) -> Found:
    writers = {line: act for act in account(history).acts.values() for line in written(act)}
    for scene in history.events("scene"):
        for path, lines in scene["files"].items():
            for text, author in lines if not path.endswith("counter") else ():
                if not (act := writers.get(line := text.rstrip("\r\n"))):
                    yield violation(f"no change that was saved wrote {text!r} in {path}", scene)
                elif author != act["client"]:
                    yield violation(f"{line!r} in {path} is credited to {author}", scene, act)
                elif path.endswith(".crlf") and not text.endswith("\r\n"):
                    yield violation(f"{text!r} has lost the endings of {path}", scene)


def in_conflicts(scene: Json) -> tuple[set[str], set[str]]:
    """The marks of the changes that are waiting, and the lines that conflicts show."""
    contenders = [each for conflict in scene["conflicts"] for each in conflict["contenders"]]
    lines = {line for each in contenders for line in each["lines"]}
    lines |= {line for conflict in scene["conflicts"] for line in conflict["text"]}
    return {each["mark"] for each in contenders if not each["in_tree"]}, lines


def no_line_is_lost(history: History) -> Found:
    """Each is in the tree or in a conflict, unless somebody who had seen it chose to remove it."""
    books, reported = account(history), set[str]()
    for scene in history.events("scene"):
        waiting, shown = in_conflicts(scene)
        present = in_tree(scene) | shown | reported
        for act in books.ended_before(scene):
            lost = {line for line in written(act) - present if not books.may_be_gone(line, scene)}
            if lost and act["mark"] not in waiting:
                reported |= lost
                yield violation(f"nobody chose to remove {sorted(lost)}, and they are gone", act, scene)


def undone_decisions(history: History) -> Iterator[tuple[Json, Json, Json]]:
    """Each decision that was undone once, with nothing left over, with that undo and its era's last scene."""
    books = account(history)
    for scene in filter(lambda scene: scene["final"], history.events("scene")):
        for act in books.by_era[scene["era"]]:
            undos = books.undos[act["mark"]]
            if act["kind"] == "decide" and act.get("applied") and len(undos) == 1:
                (undo,) = undos
                if undo.get("applied") and not undo["left"] and not books.undos[undo["mark"]]:
                    yield act, undo, scene


def undoing_a_decision_returns_its_lines(history: History) -> Found:
    books = account(history)
    for decision, undo, scene in undone_decisions(history):
        waiting, shown = in_conflicts(scene)
        dropped = (each for each in decision["shown"]["contenders"] if each["mark"] not in waiting)
        lines = {line for each in dropped for line in standing(each)} - in_tree(scene) - shown
        lost = sorted(line for line in lines if all(act is decision for act in books.removers[line]))
        if lost and undo["mark"] not in waiting:
            yield violation(f"a decision was undone, and {lost} are still gone", decision, undo, scene)


def undoing_an_undo_restores(history: History) -> Found:
    for event in history.events("undoing"):
        before, changed, undone, redone = event["states"]
        if (before, changed) != (undone, redone):
            yield violation("with nothing between, an undo did not restore the lines and their credit", event)


def equal_edits_are_counted(history: History) -> Found:
    """Each increment of a counter has raised it, or waits in a conflict."""
    for scene in filter(lambda scene: scene["final"], history.events("scene")):
        acts = [act for act in account(history).by_era[scene["era"]] if act["kind"] == "increment"]
        waiting, _ = in_conflicts(scene)
        for path, lines in scene["files"].items():
            if path.endswith("counter") and int(lines[0][0]) != sum(
                act["mark"] not in waiting for act in acts
            ):
                yield violation(f"{path} is {lines[0][0]!r}, which is not the count of its increments", scene)


def whole_changes(history: History) -> Iterator[tuple[Json, Json, set[bool]]]:
    """Each change to several files with each scene, and whether its lines are in that tree."""
    books = account(history)
    for scene in history.events("scene"):
        present = in_tree(scene)
        for act in books.by_era[scene["era"]]:
            if act["kind"] == "edit" and act["whole"] and len(act["adds"]) > 1:
                lines = [line for line in written(act) if not books.may_be_gone(line, scene)]
                if len(lines) > 1 and act["start"] < scene["end"]:
                    yield act, scene, {line in present for line in lines}


def halves(history: History) -> Iterator[tuple[Json, Json]]:
    return ((act, scene) for act, scene, found in whole_changes(history) if len(found) > 1)


def changes_land_whole(history: History) -> Found:
    reported = set[str]()
    for act, scene in halves(history):
        if act["mark"] not in reported:
            reported.add(act["mark"])
            yield violation("one cut has part of a change to several files", act, scene)


def seen_in_the_tree(history: History) -> Iterator[tuple[Json, Json, Json]]:
    """Each landed edit and scene, with the last scene before that which had it."""
    scenes: dict[str, list[tuple[Json, set[str], set[str]]]] = defaultdict(list)
    for scene in filter(lambda scene: scene["complete"], history.events("scene")):
        scenes[scene["era"]].append((scene, in_tree(scene), in_conflicts(scene)[0]))
    for act in account(history).acts.values():
        if act.get("applied") and act["kind"] in ("edit", "append"):
            had: list[Json] = []
            for scene, tree, waiting in scenes[act["era"]]:
                last = next((it for it in reversed(had) if it["end"] < scene["start"]), None)
                if last and not history.wrote_apart(last["start"], scene["end"]):
                    yield act, last, scene
                had += [scene] * (written(act) <= tree and act["mark"] not in waiting)


def rivals_had_ended(history: History, act: Json, scene: Json) -> bool:
    """Whether all that was sent until 2 s after an edit landed had been answered before a scene."""
    rivals = (it for it in account(history).by_era[act["era"]] if it["start"] < act["end"] + LATE_S)
    return all(rival["end"] < scene["start"] for rival in rivals)


def had_to_stay(history: History) -> Iterator[tuple[Json, Json, Json]]:
    """Those of `seen_in_the_tree` that no rival can have displaced by landing within 2 s of them."""
    for act, last, scene in seen_in_the_tree(history):
        if last["start"] > act["end"] + LATE_S or rivals_had_ended(history, act, last):
            yield act, last, scene


def displacements(history: History) -> Iterator[tuple[Json, Json, Json]]:
    """Those of `had_to_stay` that are held. Each time that an edit leaves the tree counts once."""
    reported = set[tuple[str, int]]()
    for act, last, scene in had_to_stay(history):
        if (key := (act["mark"], id(last))) not in reported and act["mark"] in in_conflicts(scene)[0]:
            reported.add(key)
            yield act, last, scene


def stalled_rivals(history: History, act: Json, last: Json, scene: Json) -> list[Json]:
    """The sides of its conflict that were sent in time, stalled, and were still unanswered when it was last in the tree."""
    acts = account(history).acts
    sides = ({each["mark"] for each in conflict["contenders"]} for conflict in scene["conflicts"])
    rivals = (acts[it] for marks in sides if act["mark"] in marks for it in marks & acts.keys())
    return [
        it
        for it in rivals
        if it["start"] < min(act["end"] + LATE_S, it["end"] - STALL_S) and last["start"] <= it["end"]
    ]


def landed_edits_stay(history: History) -> Found:
    for case in displacements(history):
        if not stalled_rivals(history, *case):
            yield violation("it was displaced by an edit that landed 2 s or more after it", *case)


def may_stay_out(history: History, late: list[Json], last: Json, scene: Json) -> bool:
    """Whether a claimed change that is built on a late edit, directly or not, has landed after waiting for its hold."""
    below, above = {it.get("op") for it in late}, set[str]()
    for operation in history.operations:
        if any(it in below or it in above for it in operation.get("builds_on", ())):
            above.add(operation["op"])
    landed = (it for it in account(history).acts.values() if it.get("applied") and it["start"] < scene["end"])
    waited = (it["op"] for it in landed if it["end"] > last["start"] + AWAITS_A_HOLD_S)
    return any(op in above and op in history.claims for op in waited)


def displaced_work_returns(history: History) -> Found:
    """Nodes take back the displacements that `landed_edits_stay` leaves out."""
    for act, last, scene in displacements(history):
        late = stalled_rivals(history, act, last, scene)
        if late and not may_stay_out(history, late, last, scene):
            faults = (it for it in history.events("recovery") if it["start"] < scene["end"] + LATE_S)
            due = max(it["end"] for it in (scene, *faults)) + MENDED_S
            for later in history.events("scene"):
                if later["era"] == act["era"] and later["complete"] and later["start"] > scene["end"]:
                    if act["mark"] not in in_conflicts(later)[0]:
                        break
                    if later["start"] > due:
                        yield violation(
                            "an edit that had stalled displaced it, and it is still out", act, scene, later
                        )
                        break
