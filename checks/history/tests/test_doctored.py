"""Each check can fail: a sound record from a real cluster is doctored, one lie at a time."""

import base64
import copy
import math
from unittest import mock

import pytest

from ..ending import Ending
from ..model import History
from ..promises_of_lines import displaced_work_returns
from ..record import load
from ..report import CHECKS, report, violations
from ..runs import Shape, local_cluster
from ..survey import survey
from ..workshop import connect

LIES = []


def withdraw_a_decision(ada, bob):
    """Bob's change to two files is held. He drafts a decision on it, and sends that after Ada's has landed."""
    project = ada.project
    bases = [ada.read(project.ids[f"{project.root}/{name}"]) for name in ("hot/0", "shared/0")]
    for agent in (ada, bob):
        mark, agent.token = f"{agent.api.name}-both", ada.token
        wishes, effects = zip(*(agent.splice(it, mark, n, True) for n, it in enumerate(bases)), strict=True)
        effects = {base["file"]: effect for base, effect in zip(bases, effects, strict=True)}
        assert agent.land(agent.draft(mark, {"change": wishes}, effects), list(effects))
    with mock.patch.object(bob, "land") as put_off:
        bob.decide("hot")
    ada.token = bob.token
    ada.decide("hot")
    assert bob.land(*put_off.call_args.args)


@pytest.fixture(scope="module")
def sound(plan):
    """Clients take turns, so that the record has one of everything whatever the timing."""
    plan = plan(seconds=1, agents=2)
    with local_cluster(plan, Shape()) as (_, target):
        clients = plan.load(target)
        (ada, bob), (person,), project = clients.agents, clients.people, clients.project
        for agent in (ada, bob):
            agent.api.timeout = plan.patience
        person.shell.timeout = int(plan.patience)
        person.kill_chance = 0
        start = target.recorder.now()
        ada.edit("shared")
        ada.move()
        ada.write_ledger(publish=True)
        ada.read_ledger("agent0")
        for kind in ("undecided", "journal"):
            base = ada.read(project.ids[f"{project.root}/{kind}/0"])
            for agent in (ada, bob):
                wish, effect = agent.splice(base, f"{agent.api.name}-{kind}", 0, append=True)
                drafted = agent.draft(f"{agent.api.name}-{kind}", {"change": [wish]}, {base["file"]: effect})
                assert agent.land(drafted, [base["file"]])
        bob.decide("journal")
        withdraw_a_decision(ada, bob)
        bob.trace()
        for call in ("latest", "digest"):
            bob.survey(call)
        person.edit()
        person.blame()
        person.tag()
        person.tag(newest=True)
        clients.open_workshop(2, 1)
        author = clients.authors[1]
        author.repo = connect(target, author.shell.key, 0, plan.patience)
        author.rng.seed(3)
        for act in (lambda: author.edit(3), author.append, author.increment, author.undo_and_redo):
            act()
        author.shop.record_scene(author.repo, author.name, author.shop.eras[0])
        clients.probe.require(target.urls, reads=True, writes=True)
        clients.outsider.step()
        survey(target)
        target.recorder.add("calm", start=start, rebuilds=[])
        Ending(clients).record()
    return load(plan.record)


def lie(check):
    def register(doctor):
        LIES.append(pytest.param(check, doctor, id=doctor.__name__))
        return doctor

    return register


def first_token(history):
    """From before any file was made."""
    return history.calls("latest")[0]["answer"]["token"]


def first_edit(history):
    return next(change for change in history.changes if change["client"] != "founder")


def last_read(history, kind):
    return next(e for e in history.final_calls("file") if f"/{kind}/" in e["answer"]["place"]["path"])


def fate(history, kind, name):
    return next(fate for fate in last_read(history, kind)["answer"]["fates"] if fate["fate"] == name)


def without_line(answer, mark):
    answer["text"] = "".join(line for line in answer["text"].splitlines(True) if not line.startswith(mark))


@lie("converges")
def a_node_never_catches_up(history, events):
    node = history.final["nodes"][0]
    events[:] = [e for e in events if e not in history.final_calls("digest") or e["node"] != node]


@lie("converges")
def the_replay_disagrees(history, events):
    history.commands("verify")[0]["status"] = 1


@lie("converges")
def the_run_has_no_ending(history, events):
    del events[history.final["line"] - 1 :]


@lie("errors_are_retryable")
def a_passing_fault_is_called_final(history, events):
    error = {"code": "unknown_key", "message": "", "retryable": False}
    history.calls("file")[0].update(status=401, answer={"error": error})


@lie("saved")
def an_acknowledged_operation_is_lost(history, events):
    for pack in history.events("pack"):
        pack["ops"] = [each for each in pack["ops"] if each["op"] != first_edit(history)["op"]]


@lie("tokens_last")
def a_reader_saw_a_pack_that_was_then_lost(history, events):
    token = base64.urlsafe_b64encode(bytes(8) + b"\x01" + bytes(8) + b"\x07").decode()
    history.calls("file")[0]["answer"]["token"] = f"ogv1_{token}"


@lie("needs_majority")
def a_node_acknowledges_alone(history, events):
    fault = {"type": "fault", "kind": "cut", "start": 0, "end": history.final["end"], "line": 0}
    events.append({**fault, "no_majority": history.final["nodes"]})


@lie("lands_once")
def a_retry_becomes_a_second_operation(history, events):
    history.final_calls("log")[0]["answer"]["items"].append({**history.logged[0], "op": "0" * 64})


@lie("nothing_invented")
def an_operation_appears_that_nobody_sent(history, events):
    history.events("pack")[-1]["ops"].append({"op": "stray", "stray": True})


@lie("ancestors_first")
def a_pack_does_not_rest_on_a_parent(history, events):
    history.events("pack")[0]["ops"][0]["parents"] = [first_edit(history)["op"]]


@lie("never_older")
def a_read_goes_back_in_time(history, events):
    history.calls("file")[0]["answer"]["token"] = first_token(history)


@lie("never_older")
def a_working_copy_goes_back_in_time(history, events):
    history.commands("blame")[0]["answer"]["token"] = first_token(history)


@lie("exactly_at")
def an_exact_read_sees_more(history, events):
    history.final_calls("file")[0]["query"]["at"] = first_token(history)


@lie("exactly_at")
def a_tag_moves(history, events):
    history.commands("digest")[0]["answer"]["token"] = history.final["token"]


@lie("fresh_unless_cut")
def the_latest_token_is_stale(history, events):
    history.calls("latest")[1]["answer"]["token"] = first_token(history)


@lie("fresh_or_warned")
def a_stale_token_is_called_complete(history, events):
    history.calls("latest")[1]["answer"] |= {"token": first_token(history), "complete": True}


@lie("fresh_or_warned")
def a_stale_command_gives_no_warning(history, events):
    history.commands("blame")[-1]["answer"]["token"] = first_token(history)


@lie("whole_or_refused")
def a_tag_leaves_out_a_group(history, events):
    history.commands("tag")[-1]["answer"]["token"] = first_token(history)


@lie("reads_repeat")
def another_node_lists_other_conflicts(history, events):
    events.append(again := copy.deepcopy(history.final_calls("conflicts")[0]))
    again["answer"]["items"][0]["contenders"].reverse()


@lie("reads_repeat")
def an_exact_list_gains_a_pending_change(history, events):
    events.append(again := copy.deepcopy(history.final_calls("conflicts")[0]))
    again["answer"]["items"].append({"id": "late", "kind": "pending_change", "contenders": []})


@lie("same_digests")
def one_region_has_other_authors(history, events):
    history.final_calls("digest")[1]["answer"]["attribution"] = "0" * 64


@lie("same_digests")
def every_region_counts_a_duplicate(history, events):
    for event in history.calls("digest") + history.commands("digest", "verify"):
        event["answer"]["operations"] += 1


@lie("sound_disks_stay_sound")
def an_audit_fails_on_a_sound_disk(history, events):
    history.events("calm")[0]["rebuilds"] = ["east-1"]


@lie("sound_disks_stay_sound")
def an_alarm_has_no_cause(history, events):
    history.calls("status")[-1]["answer"][0]["alarms"] = ["a view differs"]


@lie("sound_disks_stay_sound")
def a_survey_sees_a_rebuild(history, events):
    history.events("survey")[0]["nodes"][0]["rebuilds_total"] = 1


@lie("status_names_every_node")
def the_status_counts_a_removed_node(history, events):
    history.calls("status")[-1]["answer"][-1]["node"] += 1


@lie("serves_through_faults")
def a_region_waits_for_the_heal(history, events):
    history.events("probe")[0]["refusal"] = "no answer"


@lie("outsiders_stay_out")
def an_outsider_is_served(history, events):
    history.events("trespass")[0]["status"] = 200


@lie("tags_and_keys_last")
def a_tag_is_not_listed(history, events):
    history.final_calls("tags")[0]["answer"]["items"].pop()


@lie("tags_and_keys_last")
def a_revocation_is_forgotten(history, events):
    for key in history.final_calls("authors")[0]["answer"]["items"]:
        key["revoked"] = False


@lie("same_files")
def one_node_orders_lines_differently(history, events):
    answer = last_read(history, "journal")["answer"]
    answer["text"] = "".join(reversed(answer["text"].splitlines(True)))


@lie("true_authors")
def the_decider_takes_the_credit(history, events):
    for run in last_read(history, "journal")["answer"]["authors"]:
        run["author"] = "agent1"


@lie("true_authors")
def a_read_shows_a_line_from_outside_its_cut(history, events):
    history.calls("file")[0]["answer"]["text"] += "agent0-journal 0.0\n"


@lie("applied_once")
def a_line_is_doubled(history, events):
    last_read(history, "journal")["answer"]["text"] += "agent0-journal 0.0\n"


@lie("uncontested_edits_apply")
def an_edit_is_not_applied(history, events):
    for event in history.calls("file"):
        without_line(event["answer"], "agent0-0 ")


@lie("uncontested_edits_apply")
def a_loser_vanishes_with_no_conflict(history, events):
    last_read(history, "undecided")["answer"]["open_conflicts"] = 0


@lie("uncontested_edits_apply")
def a_move_is_not_applied(history, events):
    last_read(history, "moved")["answer"]["place"]["path"] = f"{history.final['root']}/moving/0"


@lie("atomic")
def one_file_of_a_change_lags(history, events):
    last_read(history, "ledger")["answer"]["text"] = "other-0 0.0\n"


@lie("own_edit_has_a_fate")
def a_client_does_not_see_its_edit(history, events):
    next(e for e in history.calls("file") if "fates" in e["query"])["answer"]["fates"] = []


def read_back_of(history, op):
    return next(event for event in history.calls("file") if event["query"].get("fates") == op)


@lie("own_edit_has_a_fate")
def an_acknowledged_edit_is_withdrawn(history, events):
    read_back_of(history, first_edit(history)["op"])["answer"]["fates"][0]["fate"] = "withdrawn"


@lie("own_edit_has_a_fate")
def a_client_does_not_see_its_withdrawn_decision(history, events):
    read_back_of(history, history.withdrawals[0][1])["answer"]["fates"] = []


@lie("own_edit_has_a_fate")
def a_withdrawn_decision_is_applied(history, events):
    read_back_of(history, history.withdrawals[0][1])["answer"]["fates"][0]["fate"] = "applied"


@lie("never_older")
def the_token_of_a_withdrawal_lacks_it(history, events):
    event = history.withdrawals[0][0]
    event["answer"]["token"] = event["query"]["after"]


def test_a_withdrawn_decision_is_read_back_after_its_refusal(sound):
    history = History(sound)
    refusal, op = history.withdrawals[-1]
    assert read_back_of(history, op)["query"]["after"] == refusal["answer"]["token"]


@lie("errors_are_retryable")
def a_decision_is_withdrawn_for_no_reason(history, events):
    op = history.withdrawals[0][1]
    for effect in next(it for it in history.changes if it["op"] == op)["files"].values():
        effect["base"] = history.final["token"]


def refuse_a_keep(history, events, in_tree=True, has_moved_on=True):
    # A node's late hold can move a file on by itself.
    is_still = lambda it: not history.has_moved_on(it["query"]["file"], it["query"]["at"], it["end"])
    sides = next(it for it in history.calls("sides") if has_moved_on or is_still(it))
    conflict, query = sides["answer"]["items"][0], sides["query"]
    kept = next(each["edit"] for each in conflict["contenders"] if each["in_tree"] == in_tree)
    body = {"change": [{**query, "decide": {"conflict": conflict["id"], "keep": kept}}]}
    error = {"code": "invalid", "message": "the side that you keep has changed", "retryable": False}
    end = (history.final if has_moved_on else sides)["end"]
    events.append(
        sides | {"call": "drafts", "body": body, "status": 400, "answer": {"error": error}, "end": end}
    )


@lie("errors_are_retryable")
def a_keep_is_refused_though_its_file_is_as_it_was(history, events):
    refuse_a_keep(history, events, has_moved_on=False)


@lie("errors_are_retryable")
def a_keep_of_a_held_side_is_refused(history, events):
    refuse_a_keep(history, events, in_tree=False)


def test_a_keep_may_be_refused_once_its_file_has_moved_on(sound):
    events = copy.deepcopy(sound)
    refuse_a_keep(History(events), events)
    assert not violations(History(events))["errors_are_retryable"]


@lie("decisions_are_drafted")
def a_decision_is_called_late_for_no_reason(history, events):
    decision = history.events("decision")[0]
    decision["draft"] |= {"operations": [], "foreseen": {"token": decision["base"]}}


@lie("nothing_dropped")
def a_held_edit_is_in_no_conflict(history, events):
    history.final_calls("conflicts")[0]["answer"]["items"] = []


@lie("nothing_dropped")
def a_held_edit_is_called_a_repeat(history, events):
    fate(history, "undecided", "open")["fate"] = "quiet"


@lie("nothing_dropped")
def an_edit_is_settled_by_no_decision(history, events):
    fate(history, "journal", "settled")["by"] = f"{first_edit(history)['op']}.0"


@lie("nothing_dropped")
def keeping_all_loses_a_block(history, events):
    without_line(last_read(history, "journal")["answer"], "agent1-journal")


@lie("listings_are_whole")
def a_file_is_not_listed(history, events):
    history.final_calls("list")[0]["answer"]["items"].pop()


@lie("listings_are_whole")
def a_watcher_misses_a_change(history, events):
    changes = history.calls("changes")[0]
    changes["query"]["since"], changes["answer"]["items"] = first_token(history), []


def last_scene(history, ending=""):
    """That scene's lines in the file whose name ends so."""
    return next(
        lines for path, lines in history.events("scene")[-1]["files"].items() if path.endswith(ending)
    )


def act(history, kind):
    return next(act for act in history.events("act") if act["kind"] == kind)


def take_out(history, lines):
    for file in history.events("scene")[-1]["files"].values():
        file[:] = [line for line in file if line[0].rstrip() not in lines]


def hold(history, change):
    """Makes the last scene say that a change waits in a conflict."""
    contender = {"mark": change["mark"], "in_tree": False, "lines": [], "around": []}
    history.events("scene")[-1]["conflicts"].append(
        {"kind": "content", "text": [], "contenders": [contender]}
    )


@lie("lines_are_there_once")
def a_line_comes_back_twice(history, events):
    last_scene(history, ".txt").append(last_scene(history, ".txt")[0])


@lie("lines_keep_their_writers")
def a_line_goes_to_whoever_gave_it_a_newline(history, events):
    last_scene(history, ".bare")[0][1] = "author1"


@lie("lines_keep_their_writers")
def two_lines_are_joined(history, events):
    lines = last_scene(history, ".bare")
    lines[0][0] = lines[0][0].rstrip() + lines.pop(1)[0]


@lie("lines_keep_their_writers")
def a_line_loses_its_carriage_return(history, events):
    last_scene(history, ".crlf")[0][0] = last_scene(history, ".crlf")[0][0].replace("\r", "")


@lie("no_line_is_lost")
def a_line_goes_that_nobody_was_shown(history, events):
    take_out(history, act(history, "append")["adds"][0])


@lie("no_line_is_lost")
def a_kept_side_goes_that_an_undo_had_held_again(history, events, kept=0):
    append = act(history, "append")
    sides = [
        {"mark": "undo", "in_tree": False, "lines": lines, "around": []} for lines in (append["adds"][0], [])
    ]
    shown, other = {"kind": "content", "text": [], "contenders": sides}, append | {"adds": []}
    events.append(other | {"mark": "all", "kind": "decide", "how": "all", "applied": False})
    events.append(other | {"mark": "undo", "kind": "undo", "undoes": "all"})
    events.append(other | {"mark": "keep", "kind": "decide", "how": "keep", "kept": kept, "shown": shown})
    take_out(history, append["adds"][0])


@lie("no_line_is_lost")
def a_kept_change_goes_that_an_undo_had_held_again(history, events, kept=0):
    a_kept_side_goes_that_an_undo_had_held_again(history, events, kept)
    shown = events[-1]["shown"]
    shown["kind"], shown["contenders"][1]["in_tree"] = "held_change", True


def test_keeping_an_undo_drops_the_change_that_it_held_again(sound):
    events = copy.deepcopy(sound)
    a_kept_change_goes_that_an_undo_had_held_again(History(events), events, kept=1)
    assert not violations(History(events))["no_line_is_lost"]


def test_keeping_one_side_that_an_undo_held_again_drops_the_other(sound):
    events = copy.deepcopy(sound)
    a_kept_side_goes_that_an_undo_had_held_again(History(events), events, kept=1)
    assert not violations(History(events))["no_line_is_lost"]


@lie("no_line_is_lost")
def a_kept_line_goes_with_a_held_undo(history, events):
    append = act(history, "append")
    decision = append | {"adds": [], "kind": "decide", "how": "all"}

    def showing(mark):
        side = {"mark": mark, "in_tree": False, "lines": append["adds"][0], "around": []}
        return {"shown": {"kind": "content", "text": [], "contenders": [side]}}

    events.append(decision | {"mark": "all"} | showing(append["mark"]))
    events.append(decision | {"mark": "undo", "kind": "undo", "undoes": "all", "applied": False})
    events.append(decision | {"mark": "copy"} | showing("undo"))
    events.append(decision | {"mark": "removal"} | showing("undo"))
    take_out(history, append["adds"][0])


@lie("undoing_a_decision_returns_its_lines")
def dropped_work_stays_dropped(history, events):
    append = act(history, "append")
    contenders = [
        {"mark": "", "in_tree": True, "lines": [], "around": []},
        {"mark": append["mark"], "in_tree": False, "lines": append["adds"][0], "around": []},
    ]
    shown = {"kind": "content", "text": [], "contenders": contenders}
    events.append(
        append | {"mark": "drop", "kind": "decide", "adds": [], "how": "keep", "kept": 0, "shown": shown}
    )
    events.append(append | {"mark": "undo", "kind": "undo", "adds": [], "undoes": "drop"})
    take_out(history, append["adds"][0])


@lie("undoing_an_undo_restores")
def the_undoer_takes_the_credit(history, events):
    history.events("undoing")[0]["states"][2][0][1] = "another operation"


@lie("equal_edits_are_counted")
def an_increment_vanishes(history, events):
    last_scene(history, "counter")[0][0] = "0\n"


@lie("changes_land_whole")
def one_file_of_a_change_is_held(history, events):
    take_out(history, act(history, "edit")["adds"][0])
    hold(history, act(history, "edit"))


@lie("changes_land_whole")
def an_undone_decision_leaves_part_of_a_change(history, events):
    edit = act(history, "edit")
    one_file_of_a_change_is_held(history, events)
    edit["applied"], shown = False, history.events("scene")[-1]["conflicts"][-1]
    other = edit | {"adds": [], "removes": [], "applied": False}
    events.append(other | {"mark": "keep", "kind": "decide", "how": "all", "shown": shown})
    events.append(other | {"mark": "undo", "kind": "undo", "undoes": "keep"})


@lie("changes_land_whole")
def a_decision_brings_part_of_a_change_to_a_taken_path(history, events):
    edit = act(history, "edit")
    take_out(history, edit["adds"][0])
    events.append(edit | {"mark": "keep", "kind": "decide", "how": "all", "adds": [], "removes": []})
    side = {"mark": "keep", "in_tree": False, "lines": edit["adds"][0], "around": []}
    history.events("scene")[-1]["conflicts"].append({"kind": "path_taken", "text": [], "contenders": [side]})


@lie("no_change_is_taken_back")
def a_published_attempt_is_voided(history, events):
    publish = next(op for op in history.operations if op.get("sequel", [""])[0] == "publish")
    history.events("pack")[-1]["ops"].append(
        publish | {"op": "void", "sequel": ["void", publish["sequel"][1]]}
    )


@lie("no_change_is_taken_back")
def a_published_change_is_called_withdrawn(history, events):
    published = {op["sequel"][1][0] for op in history.operations if op.get("sequel", [""])[0] == "publish"}
    event = next(event for event, op in history.acknowledgements if op in published and "body" in event)
    refusal = {"error": {"message": "it is withdrawn"}}
    event["answer"] |= refusal | {"results": [refusal] * len(event["body"]["operations"])}


@lie("landed_edits_stay")
def a_stale_author_pushes_out_an_old_edit(history, events):
    take_out(history, act(history, "append")["adds"][0])
    hold(history, act(history, "append"))


@lie("landed_edits_stay")
def an_old_edit_is_pushed_out_while_another_stalls_elsewhere(history, events):
    append = act(history, "append")
    append["start"], append["end"] = append["start"] - 3, append["end"] - 3
    stalled = {"mark": "stalled", "op": "stalled", "adds": [], "end": history.events("scene")[-1]["start"]}
    events.append(append | stalled)
    a_stale_author_pushes_out_an_old_edit(history, events)


def an_edit_that_has_stalled_pushes_out_an_old_one(history, events):
    an_old_edit_is_pushed_out_while_another_stalls_elsewhere(history, events)
    side = {"mark": "stalled", "in_tree": True, "lines": [], "around": []}
    history.events("scene")[-1]["conflicts"][-1]["contenders"].append(side)


def test_a_stalled_edit_may_displace_another_for_a_moment(sound):
    events = copy.deepcopy(sound)
    an_edit_that_has_stalled_pushes_out_an_old_one(History(events), events)
    found = violations(History(events))
    assert not found["displaced_work_returns"] and not found["landed_edits_stay"]


@lie("displaced_work_returns")
def displaced_work_stays_out(history, events):
    an_edit_that_has_stalled_pushes_out_an_old_one(history, events)
    scene = history.events("scene")[-1]
    events.append(scene | {"start": scene["end"] + 6, "end": scene["end"] + 7})


def landing(builds_on, is_claim=True, end=math.inf, **fields):
    """A change to two files follows the stalled edit. So does the plain edit `between`, which is built on that."""

    def doctor(history, events):
        displaced_work_stays_out(history, events)
        change = {"mark": "change", "op": "change", "kind": "move", "adds": [[], []], "end": end}
        events.append(act(history, "append") | change | fields)
        history.events("pack")[-1]["ops"] += [
            {"op": "between", "builds_on": ["stalled"]},
            {"op": "change", "builds_on": [builds_on], "is_claim": is_claim},
        ]

    return doctor


@pytest.mark.parametrize(
    ("doctor", "is_excused"),
    [
        pytest.param(landing("stalled"), True, id="a change on top"),
        pytest.param(landing("between"), True, id="a change further up"),
        pytest.param(landing("another"), False, id="a change elsewhere"),
        pytest.param(landing("stalled", is_claim=False), False, id="plain edits on top"),
        pytest.param(landing("stalled", applied=False), False, id="a held change on top"),
        pytest.param(landing("stalled", end=0), False, id="a change that has not waited"),
        pytest.param(landing("stalled", start=math.inf), False, id="a change on top too late"),
    ],
)
def test_only_the_manuals_exception_lets_displaced_work_stay_out(sound, doctor, is_excused):
    events = copy.deepcopy(sound)
    doctor(History(events), events)
    assert any(displaced_work_returns(History(events))) != is_excused


def test_the_record_says_what_a_change_is_built_on(sound):
    history = History(sound)
    change = next(it for it in history.operations if it["op"] == act(history, "edit")["op"])
    assert change["is_claim"] and change["builds_on"]


def beside_other_exceptions(history):
    """The placement is regional, though nothing is cut off."""
    history.events("survey")[0]["placement"] = "regional"


@lie("landed_edits_stay")
def an_edit_is_pushed_out_beside_other_exceptions(history, events):
    beside_other_exceptions(history)
    a_stale_author_pushes_out_an_old_edit(history, events)


@lie("changes_land_whole")
def a_change_is_split_beside_other_exceptions(history, events):
    beside_other_exceptions(history)
    take_out(history, act(history, "edit")["adds"][0])
    hold(history, act(history, "edit"))
    history.events("scene")[-1]["final"] = False


def test_a_check_that_judged_nothing_is_not_called_ok(sound, capsys):
    assert report(History([event for event in sound if event["type"] not in ("scene", "act", "undoing")]))
    verdicts = {line.split()[1].rstrip(","): line.split()[0] for line in capsys.readouterr().out.splitlines()}
    of_lines = {verdicts[it.__name__] for it in CHECKS if it.__module__.endswith("of_lines")}
    assert (of_lines, verdicts["saved"]) == ({"idle"}, "ok")


def test_the_sound_record_passes(sound):
    assert violations(History(sound)) == {check.__name__: [] for check in CHECKS}


@pytest.mark.parametrize(("check", "doctor"), LIES)
def test_a_lie_is_caught(sound, check, doctor):
    events = copy.deepcopy(sound)
    doctor(History(events), events)
    assert violations(History(events))[check]


def test_every_check_is_lied_to():
    assert {lie.values[0] for lie in LIES} == {check.__name__ for check in CHECKS}
