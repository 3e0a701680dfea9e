import dataclasses
import json
import pickle
import time
from pathlib import PurePosixPath

import ogv
import pytest


def code_of(call, *args, **kwargs):
    with pytest.raises(ogv.Error) as caught:
        call(*args, **kwargs)
    assert not caught.value.retryable
    return pickle.loads(pickle.dumps(caught.value)).code


def test_an_edit_keeps_the_other_lines_and_their_authors(cluster, ada, bob, path):
    landed = bob.land(bob.read(path).replace("one\ntwo", "one\nTWO"), message="Shout")
    assert (landed.conflicts, landed.held, landed.files) == ([], False, [ogv.Outcome(path, "applied")])
    ada.latest()
    lines = ada.blame(path)
    assert [line.author for line in lines] == ["py-ada", "py-bob", "py-ada", "py-ada", "py-ada"]
    assert (lines[1].op, lines[1].number, lines[1].text, lines[1].kind) == (landed.op, 1, "TWO 2\n", "agent")
    assert cluster.run("cat", path) == ada.read(path).data == b"one\nTWO 2\nthree\nfour\nfive\n"


def test_a_path_is_found_as_people_write_it(ada, path, here):
    assert ada.read(f"./{path}").path == ada.read(PurePosixPath(path)).path == path
    assert ada.ls(f"./{here}/") == [ogv.Entry(path, "file")]
    assert ogv.Entry(path, "file") in ada.ls(".")
    ada.land(ogv.create(PurePosixPath(here, "new"), "x"), message="More")
    assert ada.read(f"{here}/new").text == "x"
    with pytest.raises(TypeError):
        ogv.create(path, PurePosixPath("not content"))


def test_several_files_land_as_one_operation(ada, path, here):
    ada.land(ogv.create(f"{here}/old", "x\n"), message="More")
    file, before = ada.read(path), ada.token
    landed = ada.land(
        file.replace("one", "1"),
        file.replace("four", "4"),
        file.append("six\n"),
        file.move(f"{here}/dir/moved"),
        file.chmod("executable"),
        ada.read(f"{here}/old").delete(),
        ogv.create(path, "fresh"),
        message="Tidy",
    )
    assert ada.ls(here) == [ogv.Entry(f"{here}/dir/moved", "executable"), ogv.Entry(path, "file")]
    assert ada.ls(f"{here}/", recursive=False)[0] == ogv.Entry(f"{here}/dir", "directory")
    assert ada.read(f"{here}/dir/moved").text == "1\ntwo 2\nthree\n4\nfive\nsix\n"
    assert [op.message for op in ada.log(f"{here}/dir/moved")] == ["Tidy", "Start"]
    assert ada.log(here, limit=1)[0].op == landed.op
    assert ada.at(before).read(path).text == file.text


def test_a_range_can_be_edited_but_not_written_whole(ada, path):
    part = ada.read(path, 2, 4)
    assert (part.text, part.first_line, part.total_lines) == ("three\nfour\n", 2, 5)
    assert code_of(ada.land, part.write("x\n"), message="") == "invalid"
    assert code_of(ada.land, part.replace("four\n", "four"), message="") == "invalid"
    ada.land(part.replace("four", "4\n4"), message="Part")
    assert ada.read(path).text == "one\ntwo 2\nthree\n4\n4\nfive\n"


@pytest.mark.parametrize(
    "data",
    [b"", b"caf\xe9\r\nno end", b"\0\1\2", bytes(range(256)) * 20_000],
    ids=["empty", "latin", "nul", "big"],
)
def test_bytes_come_back_unchanged(ada, here, data):
    ada.land(ogv.create(f"{here}/caf\udce9", data), message="Bytes")
    [entry] = ada.ls(here)
    file = ada.read(entry.path)
    assert (file.path, file.data) == (f"{here}/caf\udce9", data)
    ada.land(file.write(file.text + "!"), message="More")
    assert ada.read(entry.path).data == data + b"!"


def test_a_mistake_has_a_code_and_saves_nothing(ada, path, here):
    file = ada.read(path)
    fine = ogv.create(f"{here}/fine", "")
    for code, *edits in [
        ("not_found", file.replace("six", "6")),
        ("ambiguous", file.replace("o", "0")),
        ("invalid", file.replace("", "x")),
        ("invalid", file.replace("one\ntwo", "x"), file.replace("two 2", "y")),
        ("invalid", file.write("x"), file.append("y\n")),
        ("invalid", file.replace("one", "1"), file.delete()),
        ("invalid", file.replace("one", "1"), ada.read(path, 3).replace("five", "5")),
        ("invalid", file.splice(7, 9, "x\n")),
        ("invalid", ogv.create(path, "x")),
        ("invalid", ogv.create(f"{path}/beneath", "x")),
        ("invalid", ogv.create(here, "x")),
        ("invalid", file.move(f"{here}/fine")),
        ("unsafe_path", ogv.create("../up", "x")),
    ]:
        assert code_of(ada.land, fine, *edits, message="No") == code
    assert code_of(ada.read, f"{here}/absent") == "not_found"
    assert code_of(ada.undo) == "invalid"
    assert code_of(ada.observe, "nonsense") == "malformed"
    assert [op.message for op in ada.log(here)] == ["Start"]


def test_a_key_that_was_never_granted_is_refused(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("OGV_HOME", str(tmp_path))
    assert code_of(ogv.connect, cluster.url) == "unknown_key"


def rivals(ada, bob, path):
    hers, his = ada.read(path), bob.read(path)
    bob.observe(ada.land(hers.replace("two", "TWO"), message="Hers").token)
    time.sleep(0.002)  # Stamps are in milliseconds, and the earlier wins.
    return bob.land(his.replace("2", "II"), message="His")


@pytest.mark.parametrize(
    ("decision", "line"),
    [
        ({"keep": "py-ada"}, "TWO 2\n"),
        ({"keep": "py-bob"}, "two II\n"),
        ({"keep_all": True}, "TWO 2\ntwo II\n"),
        ({"merge": True}, "TWO II\n"),
    ],
)
def test_a_conflict_is_listed_and_decided(ada, bob, path, decision, line):
    landed = rivals(ada, bob, path)
    [conflict] = bob.conflicts(path, mine=True)
    assert (landed.held, landed.conflicts, conflict.kind) == (True, [conflict.id], "content")
    assert [(each.author, each.in_tree, each.message, each.sides) for each in conflict.contenders] == [
        ("py-ada", True, "Hers", [ogv.Side(1, 2, "two 2\n", "TWO 2\n")]),
        ("py-bob", False, "His", [ogv.Side(1, 2, "two 2\n", "two II\n")]),
    ]
    with pytest.raises(TimeoutError):
        bob.wait(landed, timeout=0.05)
    ada.observe(landed.token)
    ada.decide(conflict, **decision)
    assert bob.wait(landed).files == [ogv.Outcome(path, "settled")]
    assert bob.read(path).text == f"one\n{line}three\nfour\nfive\n"


def test_a_merge_keeps_what_landed_after_the_conflict_was_listed(ada, bob, path):
    rivals(ada, bob, path)
    [conflict] = bob.conflicts(path)
    bob.observe(ada.land(ada.read(path).replace("five", "5"), message="Elsewhere").token)
    bob.decide(conflict, content=conflict.text.replace("TWO 2", "both"))
    assert (bob.read(path).text, bob.conflicts(path)) == ("one\nboth\nthree\nfour\n5\n", [])


def test_a_run_is_undone_and_others_work_stays(connect, ada, path, here):
    run = connect("py-bob", labels={"run": here})
    ada.observe(run.land(run.read(path).replace("one", "1"), message="Run").token)
    ada.land(ada.read(path).replace("five", "5"), message="Later")
    assert [(op.message, op.paths) for op in ada.log(labels={"run": here})] == [("Run", [path])]
    ada.undo(labels={"run": here})
    assert ada.read(path).text == "one\ntwo 2\nthree\nfour\n5\n"
    assert {line.author for line in ada.blame(path)} == {"py-ada"}


def test_a_watch_goes_on_from_its_token(ada, bob, path, here):
    bob.latest()
    updates = bob.watch(here)
    ada.land(ada.read(path).move(f"{here}/moved"), message="Move")
    update = next(updates)
    assert update.changed == [ogv.Changed(ogv.Entry(path, "file"), ogv.Entry(f"{here}/moved", "file"))]
    assert list(bob.watch(here, after=update.token, timeout=0.1)) == []


def test_two_files_that_claim_one_path_are_merged_into_the_one_that_has_it(ada, bob, here):
    his = bob.sign(ogv.create(f"{here}/new", "his\n"), message="His")
    time.sleep(0.002)
    hers = ada.sign(ogv.create(f"{here}/new", "hers\n"), message="Hers")
    ada.observe(bob.send(his).token)
    landed = ada.send(hers)
    [conflict] = ada.conflicts(here)
    assert (landed.conflicts, landed.held) == ([conflict.id], True)
    assert (conflict.kind, conflict.text) == ("path_taken", "his\n")
    ada.decide(conflict, content=conflict.text + "hers\n")
    assert (ada.read(f"{here}/new").text, ada.conflicts(here)) == ("his\nhers\n", [])


def test_an_edit_to_a_deleted_file_is_held_and_can_restore_it(ada, bob, path):
    his = bob.read(path)
    bob.observe(ada.land(ada.read(path).delete(), message="Gone").token)
    landed = bob.land(his.replace("one", "1"), message="His")
    [conflict] = bob.conflicts(path)
    assert (landed.conflicts, landed.held, conflict.kind) == ([conflict.id], True, "deleted_and_edited")
    bob.decide(conflict, keep=landed.op)
    assert bob.read(path).text == his.text.replace("one", "1")


def test_a_contender_is_kept_by_its_edit(ada, bob, path):
    his = bob.read(path)
    bob.observe(ada.land(ada.read(path).replace("one", "uno"), message="Hers").token)
    landed = bob.land(his.replace("one", "1"), message="His")
    [conflict] = bob.conflicts(path)
    assert conflict.contenders[1].edit == f"{landed.op}.0"
    bob.decide(conflict, keep=conflict.contenders[1].edit)
    assert bob.read(path).text == his.text.replace("one", "1")


def test_results_are_plain_data_and_still_work_as_copies(ada, bob, path):
    def copied(value):
        return pickle.loads(pickle.dumps(value))

    before, file = ada.token, ada.read(path)
    landed = rivals(ada, bob, path)
    update = next(bob.watch(path, after=before))
    for result in (landed, bob.conflicts(path)[0], update, *bob.log(path), *bob.blame(path)):
        assert copied(result) == result
        assert json.loads(json.dumps(dataclasses.asdict(result))) == dataclasses.asdict(result)
    assert dataclasses.asdict(bob.conflicts(path)[0])["contenders"][1]["sides"][0]["text"] == "two II\n"
    ada.decide(copied(bob.conflicts(path)[0]), keep_all=True)
    assert bob.wait(copied(landed)).conflicts == []
    change = ada.sign(copied(file).replace("five", "5"), message="Later")
    assert bob.send(copied(change)).op == ada.send(ogv.Change(bytes(change))).op == change.op


def test_a_listing_fetches_sides_when_they_are_used_as_they_were_listed(cluster, ada, bob, path):
    landed = rivals(ada, bob, path)
    [listed], whole = bob.conflicts(path), bob.conflict(landed.conflicts[0][:10])
    with cluster.frozen():
        assert [(each.author, each.in_tree) for each in listed.contenders] == [
            ("py-ada", True),
            ("py-bob", False),
        ]
        assert whole.contenders[1].sides[0].text == "two II\n"
    ada.decide(whole, keep_all=True)
    assert (listed, listed.text) == (whole, whole.text)
    assert (code_of(bob.conflict, ""), code_of(ada.conflict, whole.id)) == ("invalid", "not_found")


def test_a_sample_has_no_more_conflicts_than_asked_and_none_that_is_too_young(ada, bob, path):
    landed = rivals(ada, bob, path)
    assert [conflict.id for conflict in bob.conflicts(path, sample=8)] == landed.conflicts
    assert bob.conflicts(path, sample=0) == bob.conflicts(path, older_than=3600) == []
    with pytest.raises(ValueError, match="older_than"):
        bob.conflicts(path, older_than=-1)


def test_many_files_are_read_checked_out_moved_tagged_and_compared(ada, here):
    names = [f"{here}/old/{number}" for number in range(3)]
    ada.land(*(ogv.create(name, f"{name[-1]}\nend") for name in names), message="Many")
    assert [file.text[0] for file in ada.read_many(names[::-1])] == ["2", "1", "0"]
    assert code_of(ada.read_many, [*names, "absent"]) == "not_found"
    assert [file.path for file in ada.read_many(["absent", names[0]], missing_ok=True)] == names[:1]
    token = ada.tag("py-before")
    assert ("py-before" in ada.tags(), code_of(ada.tag, "py-before")) == (True, "invalid")
    ada.land(ada.read(names[0]).replace("end", "END"), message="Shout")
    [difference] = ada.diff("py-before", path=here)
    assert difference.patch.endswith(
        " 0\n-end\n\\ No newline at end of file\n+END\n\\ No newline at end of file\n"
    )
    ada.land(ogv.move_directory(f"{here}/old", f"{here}/new"), message="Move")
    assert [(it.path, it.text[0]) for it in ada.checkout(here)] == [
        (f"{here}/new/{n}", str(n)) for n in range(3)
    ]
    assert (
        [it.path for it in ada.at(token).checkout(here)]
        == [it.before.path for it in ada.diff(token, path=here)]
        == names
    )


def test_an_edit_builds_on_one_that_is_not_sent_yet(ada, path):
    file = ada.read(path)
    first = ada.sign(file.replace("one", "1"), message="First")
    second = ada.sign(first.applied_to(file).replace("1\n", "I\n"), message="Second")
    assert [ada.send(change).conflicts for change in (first, second)] == [[], []]
    assert ada.read(path).text == file.text.replace("one", "I")


def test_several_keys_share_a_connection_and_a_landing_can_read_the_lines_back(cluster, ada, path):
    cy = ada.with_key(cluster.key("py-cy"), labels={"run": "shared"})
    [outcome] = cy.land(cy.read(path).replace("one", "1"), message="Mine", blame=True).files
    assert [(line.author, line.text) for line in outcome.lines[:2]] == [
        ("py-cy", "1\n"),
        ("py-ada", "two 2\n"),
    ]
    assert cy.log(path, limit=1)[0].labels == {"run": "shared"}


def test_a_function_makes_a_stale_edit_again(ada, bob, path):
    def bump(file):
        return file.splice(0, 1, file.text.splitlines()[0] + "+\n")

    def broken(file):
        raise KeyError(file.path)

    stale = bob.read(path)
    bob.observe(ada.land(bump(ada.read(path)), message="Hers").token)
    with pytest.raises(KeyError):
        bob.land(bump(stale), message="Never", remake=broken)
    assert bob.land(bump(stale), message="Would", dry_run=True).held
    assert bob.land(bump(stale), message="His", remake=bump).conflicts == []
    assert (bob.read(path, 0, 1).text, [op.message for op in bob.log(path)]) == (
        "one++\n",
        ["His", "Hers", "Start"],
    )


def test_a_watch_does_not_call_a_held_change_a_change(ada, bob, path, here):
    bob.land(ogv.create(f"{here}/other", "x\n"), message="Other")
    his, other, before = bob.read(path), bob.read(f"{here}/other"), bob.token
    hers = ada.land(ada.read(path).replace("one", "1"), message="Hers")
    bob.observe(hers.token)
    held = bob.land(his.replace("one", "I"), other.append("y\n"), message="His")
    update = next(bob.watch(here, after=before))
    assert [(it.after.path, [by.op for by in it.ops]) for it in update.changed] == [(path, [hers.op])]
    assert [conflict.id for conflict in update.conflicts] == held.conflicts


def test_a_diff_has_a_deleted_file_before_the_one_that_took_its_path(here, ada):
    paths = [f"{here}/{n:02}" for n in range(16)]
    token = [ada.land(ogv.create(it, "old\n"), message="Add") for it in paths][-1].token
    for path in paths:
        ada.land(ada.read(path).delete(), message="Delete")
        ada.land(ogv.create(path, "new\n"), message="Add again")
    sides = [(it.before and it.before.path, it.after and it.after.path) for it in ada.diff(token, path=here)]
    assert sides == [pair for it in paths for pair in ((it, None), (None, it))]
