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
            for line in self.removable(act) | self.removable_with_undos(act):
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
            mark = conflict["contenders"][act["kept"]]["mark"]
            return lines - {
                it for each in conflict["contenders"] if each["mark"] == mark for it in standing(each)
            }
        if act["how"] != "content" or conflict["kind"] != "content":
            return lines
        return lines - set(conflict["text"]) - {it for each in conflict["contenders"] for it in each["lines"]}

    def removable_with_undos(self, act: Json) -> set[str]:
        """An undo has two contenders: its removal, if that is held, and its copy of what the undone decision had settled.

        To take the first is to remove what it is shown to remove. To drop the second is to choose against its lines,
        although they may stand in the tree until the removal.
        """
        lines = set[str]()
        for place, each in enumerate(act["shown"]["contenders"] if act["kind"] == "decide" else ()):
            if not each["in_tree"] and self.acts.get(each["mark"], act)["kind"] == "undo":
                is_dropped = act["how"] == "drop" or (act["how"] == "keep" and place != act["kept"])
                undone = self.acts[self.acts[each["mark"]]["undoes"]]
                taken = {line for it in undone.get("shown", {}).get("contenders", ()) for line in it["lines"]}
                lines |= (
                    set(each["lines"]) if is_dropped else taken & set(each["around"]) - set(each["lines"])
                )
        return lines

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


def halves(history: History) -> Iterator[tuple[Json, Json]]:
    """Each change to several files that some scene has part of, with the first such scene."""
    books, reported = account(history), set[str]()
    for scene in history.events("scene"):
        present = in_tree(scene)
        for act in books.by_era[scene["era"]]:
            lines = [line for line in written(act) if not books.may_be_gone(line, scene)]
            is_whole = act["kind"] == "edit" and act["whole"] and len(act["adds"]) > 1
            if is_whole and len({line in present for line in lines}) > 1 and act["mark"] not in reported:
                reported.add(act["mark"])
                yield act, scene


def has_exceptions(history: History) -> bool:
    """Whether the rule's exceptions can have come up: in regions that write apart, or by a Void in flight."""
    steps = {(op["sequel"][1][0], op["sequel"][0]) for op in history.operations if "sequel" in op}
    is_crossed = any((claim, "publish") in steps for claim, step in steps if step in ("void", "withdraw"))
    return is_crossed or any(survey["placement"] == "regional" for survey in history.events("survey"))


def is_split_by_a_decision(history: History, act: Json, scene: Json) -> bool:
    """A decision or an undo may put a file at a path that is taken. Then all that is missing is in that conflict."""
    books, missing = account(history), written(act) - in_tree(scene)
    for conflict in filter(lambda conflict: conflict["kind"] == "path_taken", scene["conflicts"]):
        if any(
            books.acts.get(each["mark"], act)["kind"] in ("decide", "undo") for each in conflict["contenders"]
        ):
            missing -= {line for each in conflict["contenders"] for line in each["lines"]}
    return all(books.may_be_gone(line, scene) for line in missing)


def changes_land_whole(history: History) -> Found:
    for act, scene in halves(history):
        is_excepted = has_exceptions(history) and act["mark"] in in_conflicts(scene)[0]
        if not is_excepted and not is_split_by_a_decision(history, act, scene):
            yield violation("one cut has part of a change to several files", act, scene)


def had_to_stay(history: History) -> Iterator[tuple[Json, Json, Json]]:
    """Each edit, with a scene that had it once all its rivals had ended, and every later scene."""
    books = account(history)
    scenes: dict[str, list[Json]] = defaultdict(list)
    for scene in history.events("scene"):
        scenes[scene["era"]] += [scene] * scene["complete"]
    for era, acts in books.by_era.items():
        trees = [(scene, in_tree(scene)) for scene in scenes[era]]
        for act in (act for act in acts if act.get("applied") and act["kind"] in ("edit", "append")):
            quiet = max(other["end"] for other in acts if other["start"] < act["end"] + LATE_S)
            had = (scene for scene, tree in trees if scene["start"] > quiet and written(act) <= tree)
            if first := next(had, None):
                yield from ((act, first, scene) for scene in scenes[era] if scene["start"] > first["end"])


def landed_edits_stay(history: History) -> Found:
    reported = set[str]()
    for act, first, scene in had_to_stay(history):
        is_waiting = act["mark"] in in_conflicts(scene)[0]
        if is_waiting and not has_exceptions(history) and act["mark"] not in reported:
            reported.add(act["mark"])
            yield violation(
                "it was displaced by an edit that began 2 s or more after it landed", act, first, scene
            )
