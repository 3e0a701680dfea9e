"""A list of someone else's faults excuses and demands what a run's own faults would."""

import pytest

from ..outside import with_outside_faults

REGIONS = ("east", "west", "north")
URLS = [f"https://pin@{region}:1" for region in REGIONS]


def told(tmp_path, text, kind):
    def survey(time):
        nodes = [{"name": f"{r}-1", "region": r, "address": f"{r}:1", "group": 0} for r in REGIONS]
        nodes = [node | {"health": "recovering" if 10 < time < 40 else "ready"} for node in nodes]
        return {"type": "survey", "start": time, "end": time + 1, "placement": "global", "nodes": nodes}

    events = [{"type": "began", "unix_time": 1000}, *map(survey, range(0, 60, 5))]
    events += [{"type": "call", "node": url} for url in URLS]
    (tmp_path / "faults").write_text(text)
    return [event for event in with_outside_faults(events, tmp_path / "faults") if event["type"] == kind]


def test_a_cut_forbids_writes_inside_it_and_excuses_stale_reads_until_all_are_ready(tmp_path):
    (fault,), (recovery,) = (told(tmp_path, "1010 1030 cut north", kind) for kind in ("fault", "recovery"))
    assert (fault["start"], fault["end"], fault["no_majority"]) == (12, 28, URLS[2:])
    assert (recovery["start"], recovery["end"], recovery["split"]) == (8, 41, True)


def test_one_node_down_excuses_nothing(tmp_path):
    assert [event["split"] for event in told(tmp_path, "1010 1030 down east-1", "recovery")] == [False]


def test_two_nodes_down_forbid_writes_only_while_both_are(tmp_path):
    faults = told(tmp_path, "1010 1030 down east-1\n1020 1035 down west # a region\n", "fault")
    assert [(f["start"], f["end"]) for f in faults if f.get("no_majority")] == [(22, 28)]


@pytest.mark.parametrize("line", ["1 2 cut east-1", "1 2 down south", "1 2 kill east-1", "1 cut east"])
def test_a_wrong_line_is_refused(tmp_path, line):
    with pytest.raises(ValueError, match="line 1"):
        told(tmp_path, line, "fault")
