"""Checks of what files hold. They use what clients meant, and no copy of the rule of reduction."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from .cuts import Cut
from .model import History, Reading, Violation, violation
from .project import claim, mark_of
from .record import Json

Found = Iterator[Violation]


def surviving(file: str, changes: Iterable[Json]) -> set[str]:
    """The lines and names that some of these changes add, and none of them removes."""
    effects = [change["files"][file] for change in changes]
    added = {line for effect in effects for line in effect["adds"]}
    return added - {line for effect in effects for line in effect["removes"]}


def decided(file: str, changes: list[Json]) -> bool:
    return any("decides" in change["files"][file] for change in changes)


def distinct(history: History) -> Iterator[Reading]:
    """Leaves out readings that repeat an earlier one."""
    seen = set()
    for reading in history.readings:
        answer = tuple(reading.content), tuple(reading.credits or ()), reading.open_conflicts
        if (state := (reading.file, history.state(reading.file, reading.cut), answer)) not in seen:
            seen.add(state)
            yield reading


def repeated_readings(history: History) -> Iterator[tuple[Reading, Reading, str]]:
    """Each part of a reading, with the first reading that told that part of the same edits."""
    first: dict[object, Reading] = {}
    for reading in history.readings:
        state = reading.file, history.state(reading.file, reading.cut)
        for part in ("lines", "credits", "name", "open_conflicts"):
            other = reading if getattr(reading, part) is None else first.setdefault((state, part), reading)
            if other is not reading:
                yield other, reading, part


def same_files(history: History) -> Found:
    for other, reading, part in repeated_readings(history):
        if getattr(other, part) != getattr(reading, part):
            yield violation(f"the same edits gave different {part}", other.event, reading.event)


def true_authors(history: History) -> Found:
    for reading in distinct(history):
        for line in reading.content:
            change = history.writers.get(line)
            if line != claim(None) and not (change and history.cuts.holds(reading.cut, change["op"])):
                yield violation(f"no change in its cut wrote {line!r}", reading.event)
        if reading.credits is None:
            continue
        if len(reading.credits) != len(reading.lines):
            yield violation("the authors do not cover the lines", reading.event)
        for line, (author, op) in zip(reading.lines, reading.credits, strict=False):
            if (change := history.writers.get(line)) and (
                author != change["client"] or op not in change["parts"]
            ):
                yield violation(f"{line!r} is credited to {author} in {op}", reading.event, change)


def applied_once(history: History) -> Found:
    for reading in distinct(history):
        for line, count in Counter(reading.lines).items():
            if count > 1:
                yield violation(f"{line!r} is there {count} times", reading.event)


def uncontested_edits_apply(history: History) -> Found:
    expected = {}
    for file, changes in history.changes_of.items():
        for bit, change in enumerate(changes):
            effect = change["files"][file]
            base = history.cuts.of(effect["base"]) if "base" in effect else {}
            if "text" in effect and base is not None:
                expected[file, history.mask(file, base) | 1 << bit] = change, base
    for reading in distinct(history):
        file, changes = reading.file, history.visible(reading.file, reading.cut)
        only, base = expected.get((file, history.mask(file, reading.cut)), ({}, {}))
        its_own = (
            [("attempt", only["op"]), ("publish", only["op"])] if only.get("op") in history.claims else []
        )
        is_alone = only and history.sequels_between(file, base, reading.cut) == its_own
        if is_alone and "".join(reading.lines) != only["files"][file]["text"]:
            yield violation(
                "the one new edit did not give the text that its author meant", reading.event, only
            )
        uncontested = reading.open_conflicts == 0 and not decided(file, changes)
        if uncontested and (wrong := surviving(file, changes) ^ set(reading.content)):
            yield violation(f"with no conflict, these are missing or extra: {sorted(wrong)}", reading.event)


def ledger_readings(history: History) -> Iterator[tuple[Reading, Reading]]:
    """Each reading of a ledger's file, with the first of that ledger at the same cut."""
    ledger_of = {
        file: name.rpartition("/")[0] for name, file in history.first_names.items() if "/ledger/" in name
    }
    first: dict[object, Reading] = {}
    for reading in filter(lambda reading: reading.file in ledger_of, history.readings):
        other = first.setdefault((ledger_of[reading.file], frozenset(reading.cut.items())), reading)
        if other is not reading:
            yield other, reading


def atomic(history: History) -> Found:
    for other, reading in ledger_readings(history):
        if list(map(mark_of, reading.lines)) != list(map(mark_of, other.lines)):
            yield violation("one cut shows part of a change to several files", other.event, reading.event)


def fates_in(events: Iterable[Json]) -> dict[str, list[Json]]:
    """By operation, in order. After the edit that was asked for, a draft may drop quiet copies."""
    by_edit = {fate["edit"]: fate for event in events for fate in event["answer"]["fates"]}
    fates = defaultdict(list)
    for edit in sorted(by_edit, key=lambda edit: int(edit.partition(".")[2])):
        fates[edit.partition(".")[0]].append(by_edit[edit])
    return fates


def read_back(history: History) -> list[Json]:
    return [it for it in history.calls("file") if it["client"] != "auditor" and "fates" in it["query"]]


def own_edit_has_a_fate(history: History) -> Found:
    """A change that is withdrawn may be open for a moment, if a second node is sent it late."""
    told = {op: ("acknowledged", "withdrawn", event) for event, op in reversed(history.acknowledgements)}
    told |= {op: ("called withdrawn", "applied", event) for event, op in reversed(history.withdrawals)}
    for event in read_back(history):
        op, conflicts = event["query"]["fates"], event["answer"]["open_conflicts"]
        fates, (word, ruled_out, sending) = [fate["fate"] for fate in fates_in([event])[op]], told[op]
        if not fates or ruled_out in fates or ("open" in fates and not conflicts):
            text = f"{op} was {word}, and has the fates {fates} in a file with {conflicts} conflicts"
            yield violation(text, event, sending)


def decisions_are_drafted(history: History) -> Found:
    """Only a decision that comes too late gets no operations, so one of its files must have changed."""
    for event in history.events("decision"):
        if not event["draft"]["operations"]:
            cuts = [
                history.cuts.of(token) or {} for token in (event["base"], event["draft"]["foreseen"]["token"])
            ]
            if all(len({history.state(file, cut) for cut in cuts}) == 1 for file in event["files"]):
                yield violation("a decision was called too late, though none of its files had changed", event)


def nothing_dropped(history: History) -> Found:
    """Accounts for every edit and every line, at the final cut."""
    named = {
        (conflict["id"], contender["op"])
        for event in history.final_calls("conflicts")
        for conflict in event["answer"]["items"]
        for contender in conflict["contenders"]
    }
    last: dict[str, list[Reading]] = defaultdict(list)
    lines = {event["line"] for event in history.final_calls("file")}
    for reading in history.readings:
        if reading.event["line"] in lines:
            last[reading.file].append(reading)
    final = history.cuts.of(history.final["token"]) or {}
    acknowledged = {op for _, op in history.acknowledgements}
    for file in history.changes_of:
        if changes := history.visible(file, final):
            if last[file]:
                yield from account_for(file, changes, last[file], named, acknowledged)
            else:
                yield violation(f"the log has nothing on the file {file}", changes[0])


def account_for(
    file: str,
    changes: list[Json],
    readings: list[Reading],
    named: set[tuple[str, str]],
    acknowledged: set[str],
) -> Found:
    fates, reading = fates_in(reading.event for reading in readings), readings[0]
    decisions = {change["op"]: change["files"][file].get("decides") for change in changes}
    applied, kept, held = [], [], []
    for change in changes:
        effect = change["files"][file]
        op = next((op for op in change["parts"] if op in fates), "")
        own = fates.get(op, [{}])
        if "decides" in effect:
            own = sorted(own, key=lambda fate: fate.get("fate") != "applied")
        match own[0]:
            case {"fate": "applied"}:
                applied.append(change)
            case {"fate": "open", "conflict": conflict} if (conflict, op) in named:
                held.append(change)
            case {"fate": "settled", "by": by} if choice := decisions.get(by.partition(".")[0]):
                kept += [change] * (choice == "all")
            case {"fate": "quiet" | "settled"} if set(effect["adds"]) <= {claim(None)}:
                pass  # Only a decision or a delete can repeat another change here.
            case {"fate": "withdrawn"} if "decides" in effect and change["op"] not in acknowledged:
                pass  # Nobody was told that it is saved.
            case fate:
                yield violation(f"an edit is not applied, in a listed conflict or decided: {fate}", change)
    content = set(reading.content)
    # An edit to a deleted file is both applied and open, so what it removes is gone.
    deleted = reading.name == claim(None)
    due = surviving(file, applied + kept)
    if deleted:
        due &= surviving(file, applied + held)
    if lost := due - content:
        yield violation(f"nobody removed these, and they are gone: {sorted(lost)}", reading.event)
    if not deleted and not decided(file, changes) and (extra := content - due):
        yield violation(f"these are held or were removed, and are there: {sorted(extra)}", reading.event)


def has_changed(history: History, file: str, since: Cut, cut: Cut) -> bool:
    """Whether a cut has a new change to the file, and if that is a claim, has published it."""
    new = (change for change in history.visible(file, cut) if not history.cuts.holds(since, change["op"]))
    both = since | {stream: max(number, since.get(stream, 0)) for stream, number in cut.items()}
    # Two attempts at one change may both be published, and the second changes nothing.
    landed = {sequel for sequel in history.sequels_between(file, {}, since) if sequel[0] == "publish"}
    kinds = {kind for kind, _ in set(history.sequels_between(file, since, both)) - landed}
    return kinds - {"attempt"} == {"publish"} or any(change["op"] not in history.claims for change in new)


def later_attempts(history: History, changes: set[str], cut: Cut) -> set[str]:
    """The claims in a cut that try one of these changes again. A log shows them, as it does staged parts."""
    sequels = (op for op in history.operations if op.get("sequel", [""])[0] == "attempt")
    return {op["op"] for op in sequels if op["sequel"][1][0] in changes and history.cuts.holds(cut, op["op"])}


def listings_are_whole(history: History) -> Found:
    final = history.cuts.of(history.final["token"]) or {}
    listed = [item for event in history.final_calls("list") for item in event["answer"]["items"]]
    places = {
        event["answer"]["file"]: event["answer"]["place"]["path"]
        for event in history.final_calls("file")
        if event["answer"]["in_tree"]
    }
    if sorted((item["file"], item["path"]) for item in listed) != sorted(places.items()):
        yield violation("the final listing is not the files that are in the tree", history.final)
    ledgers = [file for name, file in history.first_names.items() if "/ledger/" in name]
    for event, cut in history.with_cuts(history.calls("changes")):
        since = history.cuts.of(event["query"]["since"]) or final
        changed = {file for file in ledgers if has_changed(history, file, since, cut)}
        if missed := changed - {item["file"] for item in event["answer"]["items"]}:
            yield violation(f"the changes leave out {sorted(missed)}", event)
    for event, cut in history.with_cuts(history.calls("log")):
        if file := history.first_names.get(claim(event["query"].get("path", ""))):
            due = {change["op"] for change in history.visible(file, cut)}
            shown = {item["op"] for item in event["answer"]["items"]}
            is_full = len(shown) == event["query"]["limit"] or due <= shown
            if not shown <= due | later_attempts(history, due, cut) or not is_full:
                yield violation("a file's log is not its operations in that cut", event)
