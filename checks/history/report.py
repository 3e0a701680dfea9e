"""Runs every check on a record, and says what the record covered."""

import json
from collections import Counter
from collections.abc import Callable, Iterable, Iterator

from . import promises_of_files as files
from . import promises_of_lines as lines
from . import promises_of_sets as sets
from .model import History, Violation
from .record import Json

CHECKS: list[Callable[[History], Iterator[Violation]]] = [
    sets.converges,
    sets.errors_are_retryable,
    sets.saved,
    sets.tokens_last,
    sets.needs_majority,
    sets.lands_once,
    sets.nothing_invented,
    sets.ancestors_first,
    sets.never_older,
    sets.exactly_at,
    sets.fresh_unless_cut,
    sets.fresh_or_warned,
    sets.whole_or_refused,
    sets.reads_repeat,
    sets.same_digests,
    sets.sound_disks_stay_sound,
    sets.status_names_every_node,
    sets.serves_through_faults,
    sets.outsiders_stay_out,
    sets.tags_and_keys_last,
    files.same_files,
    files.true_authors,
    files.applied_once,
    files.uncontested_edits_apply,
    files.atomic,
    files.own_edit_has_a_fate,
    files.nothing_dropped,
    files.listings_are_whole,
    lines.lines_are_there_once,
    lines.lines_keep_their_writers,
    lines.no_line_is_lost,
    lines.undoing_a_decision_returns_its_lines,
    lines.undoing_an_undo_restores,
    lines.equal_edits_are_counted,
    lines.changes_land_whole,
    lines.landed_edits_stay,
]
CASES: dict[str, Callable[[History], Iterable[object]]] = {
    "needs_majority": sets.sent_without_majority,
    "fresh_unless_cut": sets.owed_freshness,
    "fresh_or_warned": sets.called_complete,
    "whole_or_refused": sets.owed_everything,
    "no_line_is_lost": lambda history: history.events("scene"),
    "undoing_a_decision_returns_its_lines": lines.undone_decisions,
    "undoing_an_undo_restores": lambda history: history.events("undoing"),
    "landed_edits_stay": lines.had_to_stay,
    "serves_through_faults": lambda history: history.events("probe"),
    "outsiders_stay_out": lambda history: [event for event in history.events("trespass") if event["status"]],
}
"""What there was to judge, for the checks that a run can leave with nothing."""
SHOWN = 3


def violations(history: History) -> dict[str, list[Violation]]:
    # All but the first two need the final bundle.
    checks = CHECKS if history.has_ending else CHECKS[:2]
    return {check.__name__: list(check(history)) for check in checks}


def coverage(history: History) -> Json:
    """A pass means little unless these are large."""
    writes = [event for event in history.events("call") if event["call"] == "operations"]
    refusals = (
        event["answer"].get("error") or {"code": "no answer"} for event in writes if event["status"] != 200
    )
    nodes = [node for survey in history.events("survey") for node in survey["nodes"]]
    return {
        "calls": len(history.events("call")),
        "commands": len(history.events("command")),
        "commands killed": sum(event["killed"] for event in history.events("command")),
        "operations": len({op for _, op in history.acknowledgements}),
        "in several packs": sum(len(homes) > 1 for homes in history.cuts.homes.values()),
        "kinds": dict(Counter(item["kind"] for item in history.logged)),
        "fates": dict(Counter(f["fate"] for e in history.final_calls("file") for f in e["answer"]["fates"])),
        "file reads": len(history.readings),
        "incomplete answers": sum(not event["answer"]["complete"] for event in history.calls("latest")),
        "digests": len(history.calls("digest")),
        "unconfirmed writes": dict(Counter(error["code"] for error in refusals)),
        "landed by the benchmark": sum(
            it["counts"].get("landed", 0) for it in history.events("bench") if it["counts"]
        ),
        "acts": dict(Counter(act.get("how", act["kind"]) for act in history.events("act") if act["saved"])),
        "refusals": dict(Counter(refusal["code"] for refusal in history.events("refusal"))),
        "changes seen in part": sum(1 for _ in lines.halves(history)),
        "longest admission delay": max((node["toll_seconds"] for node in nodes), default=0),
        "audits": max((node["audits_total"] for node in nodes), default=0),
        "nodes fed by a hub": len({node["name"] for node in nodes if node["relayed_slices_total"]}),
        "faults": dict(Counter(fault["kind"] for fault in history.events("fault"))),
    }


def report(history: History) -> bool:
    """Prints the verdict. True if every promise was kept."""
    for name, value in coverage(history).items():
        print(f"{name}: {value}")
    found = violations(history)
    for name, broken in found.items():
        cases = sum(1 for _ in CASES[name](history)) if name in CASES else None
        verdict = "BROKEN" if broken else "idle" if cases == 0 else "ok"
        print(
            f"{verdict:6} {name}" + f" ({len(broken)})" * bool(broken) + f", on {cases} cases" * bool(cases)
        )
        for each in broken[:SHOWN]:
            print(f"         {each.text[:1000]}")
            for event in each.events:
                print(f"           line {event['line']}: {json.dumps(event)[:400]}")
    return not any(found.values())
