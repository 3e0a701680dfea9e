"""One set of cases, with the same answers and refusals through every interface, on a cluster of three regions."""

import itertools
import time
from datetime import UTC, datetime
from types import SimpleNamespace

import ogv
import pytest
from ways_in import CommandLine, Http, Mcp, MoveTo, Page, Python, Refused

NUMBERS = itertools.count()
every_way = pytest.mark.parametrize("way", [CommandLine, Python, Mcp, Http, Page])
# The page neither lands nor undoes.
every_writer = pytest.mark.parametrize("way", [CommandLine, Python, Mcp, Http])


def lines(words):
    return "".join(f"{word}\n" for word in words.split())


class Story:
    """A directory of its own, with the files `f` and `g` by `ada`. `me` comes through the interface on trial."""

    def __init__(self, cluster, way, directory):
        self.cluster, self.scope = cluster, f"cases-{next(NUMBERS)}"
        self.f, self.g, self.new = (f"{self.scope}/{name}" for name in ("f", "g", "new"))
        self.check = Python(cluster, cluster.key("ada", agent=False))
        self.check.land({self.f: lines("top off mid x y z end"), self.g: lines("one two")})
        self.me = way(cluster, cluster.key("me"), self.scope, directory)
        self.me.read(self.f, self.g)

    def author(self, name):
        """Someone else, who has read the files as they are now."""
        other = Python(self.cluster, self.cluster.key(name))
        other.files = {file.path: file for file in other.call("read_many", [self.f, self.g], missing_ok=True)}
        return other

    def lands(self, name, change):
        landed = self.author(name).land(change)
        time.sleep(0.002)  # So that the next edit's stamp is later.
        return landed

    def credited(self, path):
        """A file's lines, each with its author unless that is `ada`. The interface and Python must agree."""
        blame = self.me.blame(path)
        assert blame == self.check.blame(path)
        return " ".join(text if author == "ada" else f"{text}@{author}" for author, text in blame)

    def paths(self):
        return [entry.path for entry in self.check.call("ls", self.scope)]

    def only_conflict(self):
        [conflict] = self.me.conflicts(self.scope)
        assert self.me.conflict(conflict.id)[:-1] == conflict[:-1]
        return conflict

    def contest(self):
        """`bob` changes the second line, and then `me` does, without having seen that."""
        self.lands("bob", {self.f: lines("top low mid x y z end")})
        return self.me.land({self.f: lines("top high mid x y z end")})


@pytest.fixture(scope="module")
def rules(cluster):
    Python(cluster, cluster.key("ada", agent=False)).land({".ogvrules": "CASES.md=all\n"})


@pytest.fixture
def story(cluster, rules, way, tmp_path):
    story = Story(cluster, way, tmp_path)
    yield story
    if process := getattr(story.me, "process", None):
        with process:
            process.terminate()


def refusal(call, *args, **options):
    with pytest.raises(Refused) as caught:
        call(*args, **options)
    return caught.value.args[0]


@every_way
def test_the_main_job(story):
    story.lands("bob", {story.f: lines("top off mid x y z END")})
    landed = story.me.land({story.f: lines("TOP off mid x y z end"), story.g: MoveTo(story.new)})
    assert (landed.held, landed.left, story.paths()) == (False, set(), [story.f, story.new])
    assert (story.credited(story.f), story.credited(story.new)) == ("TOP@me off mid x y z END@bob", "one two")
    assert story.me.conflicts(story.scope) == []


@every_writer
def test_an_edit_of_one_line_keeps_the_rest(story):
    story.lands("bob", {story.f: lines("top off mid x y z END")})
    assert not story.me.edit_line(story.f, 2, "mid", "middle").held
    assert story.credited(story.f) == "top off middle@me x y z END@bob"


@every_way
@pytest.mark.parametrize(
    ("how", "result", "lost"),
    [
        ({"keep": "bob"}, "low@bob", {"me"}),
        ({"keep": "tree"}, "low@bob", {"me"}),
        ({"keep": "me"}, "high@me", {"bob"}),
        ({"keep": "all"}, "low@bob high@me", set()),
        ({"text": lines("top high both low mid x y z end")}, "high@me both@me low@bob", set()),
    ],
    ids=["theirs", "tree", "mine", "all", "by_hand"],
)
def test_a_conflict_over_lines(story, how, result, lost):
    assert story.contest().held
    conflict = story.only_conflict()
    assert (conflict.kind, conflict.paths, conflict.suggested) == ("content", [story.f], "keep")
    assert conflict.contenders == [("bob", True, ["low\n"]), ("me", False, ["high\n"])]
    decided = story.me.decide(conflict, **how)
    assert (decided.held, decided.lost) == (False, lost)
    assert (story.credited(story.f), story.me.conflicts(story.scope)) == (f"top {result} mid x y z end", [])


@every_way
def test_two_insertions_suggest_keeping_all(story):
    story.lands("bob", {story.g: lines("one two his")})
    story.me.land({story.g: lines("one two mine")})
    conflict = story.only_conflict()
    assert conflict.suggested == "all"
    story.me.decide(conflict, keep="all")
    assert sorted(story.credited(story.g).split()) == ["his@bob", "mine@me", "one", "two"]


@every_way
def test_a_later_rewrite_is_shown_before_it_is_replaced(story):
    story.contest()
    story.lands("cy", {story.f: lines("top eco mid x y z end")})
    conflict = story.only_conflict()
    assert conflict.rewrites == {("cy", "eco\n")}
    assert story.me.decide(conflict, keep="me").lost == {"cy"}
    assert story.credited(story.f) == "top high@me mid x y z end"


@every_way
def test_a_decision_removes_nothing_that_came_after_it_was_shown(story):
    late = story.author("di")
    story.contest()
    conflict = story.only_conflict()
    story.lands("cy", {story.f: lines("top eco mid x y z end")})
    late.land({story.f: lines("top max mid x y z end")})
    assert story.me.decide(conflict, keep="me").held
    assert story.credited(story.f) == "top eco@cy mid x y z end"
    waiting = [
        added
        for each in story.me.conflicts(story.scope)
        for _, in_tree, added in each.contenders
        if not in_tree
    ]
    assert ["max\n"] in waiting and ["high\n"] in waiting


@every_way
def test_an_edit_of_a_deleted_file_can_bring_it_back(story):
    story.lands("bob", {story.g: None})
    assert story.me.land({story.g: lines("one 2")}).held
    story.me.decide(story.only_conflict(), keep="me")
    assert (story.credited(story.g), story.me.conflicts(story.scope)) == ("one 2@me", [])


@every_way
def test_of_two_moves_one_is_held(story):
    story.lands("bob", {story.g: MoveTo(f"{story.scope}/his")})
    assert story.me.land({story.g: MoveTo(story.new)}).held
    conflict = story.only_conflict()
    assert refusal(story.me.decide, conflict, keep="all") == "ambiguous"
    story.me.decide(conflict, keep="me")
    assert (story.paths(), story.credited(story.new)) == ([story.f, story.new], "one two")


@every_way
def test_what_names_nothing_is_refused(story):
    story.contest()
    conflict = story.only_conflict()
    if isinstance(story.me, Mcp):  # It takes a blank argument for one that is left out.
        assert story.me.call("conflicts", id="", path=story.f) == story.me.call("conflicts", path=story.f)
        assert refusal(story.me.decide, conflict, keep="") == "invalid"
    else:
        assert refusal(story.me.conflict, "") == "invalid"
        assert refusal(story.me.decide, conflict, keep="") == "not_found"
    assert refusal(story.me.conflict, "f" * 40) == "not_found"
    assert refusal(story.me.decide, conflict, keep="nobody") == "not_found"
    assert refusal(story.me.blame, story.new) == "not_found"
    assert story.only_conflict()[:-1] == conflict[:-1]


@pytest.mark.parametrize("way", [Python, Mcp, Http])
def test_a_path_that_is_in_use_is_refused(story):
    """In a working copy, the file system sees to that."""
    for change in ({f"{story.g}/below": "x\n"}, {story.scope: "x\n"}, {story.f: MoveTo(story.g)}):
        assert refusal(story.me.land, change) == "invalid"
    assert refusal(story.me.land, {"../up": "x\n"}) == "unsafe_path"
    assert story.paths() == [story.f, story.g]


@every_writer
def test_a_dry_run_says_what_would_happen_and_saves_nothing(story):
    change = {story.f: lines("top high mid x y z end")}
    assert story.me.land(change, dry_run=True)[:2] == (None, False)
    op = story.lands("bob", {story.f: lines("top low mid x y z end")}).op
    assert story.me.land(change, dry_run=True)[:2] == (None, True)
    assert story.me.undo(op, dry_run=True) == (None, False, set(), {"bob"})
    assert [op.author for op in story.check.call("log", story.f)] == ["bob", "ada"]


@every_writer
def test_each_file_lands_what_it_can(story):
    story.lands("bob", {story.f: lines("top low mid x y z end")})
    assert story.me.land(
        {story.f: lines("top high mid x y z end"), story.g: lines("1 two")}, each_file=True
    ).held
    assert (story.credited(story.g), story.only_conflict().paths) == ("1@me two", [story.f])


@every_writer
def test_undo_takes_back_only_the_paths_given_and_can_be_undone(story):
    op = story.lands("bob", {story.f: lines("top low mid x y z end"), story.g: lines("1 two")}).op
    undone = story.me.undo(op, paths=[story.g])
    assert (story.credited(story.f), story.credited(story.g)) == ("top low@bob mid x y z end", "one two")
    story.me.undo(undone.op)
    assert story.credited(story.g) == "1@bob two"
    assert refusal(story.me.undo, "f" * 40) == "not_found"


@every_writer
def test_undo_since_a_time_spares_earlier_work(story):
    story.lands("bob", {story.g: lines("1 two")})
    story.lands("bob", {story.f: lines("top low mid x y z end")})
    stamp = story.check.call("log", story.f)[0].stamp
    story.me.undo(author="bob", since=datetime.fromtimestamp(stamp / 1000, UTC).isoformat())
    assert (story.credited(story.f), story.credited(story.g)) == ("top off mid x y z end", "1@bob two")
    assert refusal(lambda: story.me.undo(author="bob", since="0s")) == "not_found"


@every_writer
def test_undo_lists_what_it_had_to_leave(story):
    op = story.lands("bob", {story.f: lines("import top off mid x y z end call")}).op
    story.lands("cy", {story.f: lines("import top off mid x y z end CALL")})
    assert story.me.undo(op).left == {story.f}
    assert story.credited(story.f) == "top off mid x y z end CALL@cy"


@every_writer
def test_undo_by_a_name_that_two_sponsors_use_is_refused(story, cluster):
    name = f"fixer-{story.scope}"
    for sponsor, path, text in [("ada", story.f, "top"), ("gwen", story.g, "one")]:
        key = cluster.directory / f"{sponsor}-{name}.key"
        cluster.run("key", "new", key, "--name", name, "--agent", key=cluster.key(sponsor, agent=False))
        fixer = Python(cluster, key)
        fixer.read(path)
        fixer.land({path: fixer.files[path].text.replace(text, "fixed")})
    assert refusal(story.me.undo, author=name) == "ambiguous"
    story.me.undo(author=f"gwen/{name}")
    assert (story.credited(story.f).split()[0], story.credited(story.g)) == (f"fixed@{name}", "one two")


@every_writer
def test_an_author_hears_that_an_edit_is_contested_and_then_removed(story):
    rival = story.author("bob")
    op = story.me.land({story.f: lines("top high mid x y z end")}).op[:12]
    story.me.start_listening()
    rival.land({story.f: lines("top low mid x y z end")})
    assert story.me.news() == [(op, "contested")]
    rival.decide(*rival.conflicts(story.scope), keep="bob")
    assert story.me.news() == [(op, "removed")]


@every_way
@pytest.mark.parametrize(
    ("how", "f", "g"),
    [
        ({"keep": "me"}, "high@me", "1@me"),
        ({"keep": "bob"}, "low@bob", "one"),
        ({"keep": "tree"}, "low@bob", "one"),
        ({"text": lines("top both mid x y z end")}, "both@me", "1@me"),
    ],
    ids=["taken", "theirs", "dropped", "merged"],
)
def test_a_change_to_several_files_is_held_and_decided_whole(story, how, f, g):
    story.lands("bob", {story.f: lines("top low mid x y z end")})
    change = {story.f: lines("top high mid x y z end"), story.g: lines("1 two"), story.new: lines("fresh")}
    assert story.me.land(change).held
    assert (story.credited(story.g), story.paths()) == ("one two", [story.f, story.g])
    conflict = story.only_conflict()
    assert (conflict.kind, conflict.paths) == ("held_change", [story.f])
    assert [each[:2] for each in conflict.contenders] == [("bob", True), ("me", False)]
    assert "high\n" in conflict.contenders[1][2]
    assert not story.me.decide(conflict, **how).held
    assert (story.credited(story.f), story.credited(story.g)) == (f"top {f} mid x y z end", f"{g} two")
    assert (story.new in story.paths(), story.me.conflicts(story.scope)) == (g != "one", [])


@every_way
def test_equal_edits_are_not_silent(story):
    story.lands("bob", {story.g: lines("one 3")})
    assert story.me.land({story.g: lines("one 3")}).held
    conflict = story.only_conflict()
    assert (conflict.kind, [each[:2] for each in conflict.contenders]) == (
        "equal",
        [("bob", True), ("me", False)],
    )
    story.me.decide(conflict, keep="bob")
    assert (story.credited(story.g), story.me.conflicts(story.scope)) == ("one 3@bob", [])


@pytest.mark.parametrize("way", [CommandLine, Python, Mcp, Http])
def test_a_decision_that_an_opposite_one_has_overtaken_does_not_pass_for_done(story):
    """The page refuses to decide a conflict that is closed."""
    story.contest()
    conflict, rival = story.only_conflict(), story.author("cy")
    rival.decide(*rival.conflicts(story.scope), keep="bob")
    assert story.me.decide(conflict, keep="me").held
    assert story.credited(story.f) == "top low@bob mid x y z end"


@every_way
def test_of_two_new_files_at_one_path_one_is_held(story):
    first = story.author("bob")
    change = first.repo.sign(ogv.create(story.new, "his\n"), message="His")
    story.me.land({story.new: "mine\n"})
    assert first.call("send", change).held
    conflict = story.only_conflict()
    assert [each[:2] for each in conflict.contenders] == [("me", True), ("bob", False)]
    story.me.decide(conflict, keep="all")
    assert (story.credited(story.new), story.me.conflicts(story.scope)) == ("mine@me his@bob", [])


@every_writer
def test_an_entry_in_a_list_holds_nothing(story):
    changelog = f"{story.scope}/CASES.md"
    story.check.land({changelog: lines("log")})
    story.me.read(story.f, story.g, changelog)
    rival = story.author("bob")
    rival.read(changelog)
    rival.land({changelog: lines("log his")})
    story.me.land({changelog: lines("log mine"), story.g: lines("1 two")})
    assert story.credited(story.g) == "1@me two"
    story.check.call(
        "wait",
        SimpleNamespace(op=story.check.call("log", story.g)[0].op, token=story.check.repo.token, saved=True),
        timeout=30,
    )
    assert sorted(story.credited(changelog).split()) == ["his@bob", "log", "mine@me"]


@every_writer
def test_a_file_added_to_a_directory_that_has_moved_is_not_left_behind_in_silence(story):
    moved = f"{story.scope}/moved"
    story.check.land({f"{story.scope}/old/x": "x\n"})
    story.me.read(story.f, f"{story.scope}/old/x")
    story.check.call("land", ogv.move_directory(f"{story.scope}/old", moved), message="Move")
    story.me.blame(story.g)
    story.me.land({story.f: lines("top on mid x y z end"), f"{story.scope}/old/y": "y\n"})
    assert f"{story.scope}/old/y" not in story.paths()
    assert f"{moved}/y" in story.paths() or story.me.conflicts(story.scope)


@pytest.mark.parametrize("way", [Python, Mcp, Http])
def test_a_merge_of_the_contested_line_keeps_what_the_held_edit_does_elsewhere(story):
    story.lands("bob", {story.f: lines("top low mid x y z end")})
    story.me.land({story.f: lines("top high mid x y z end defined")})
    story.me.replace(story.only_conflict(), "low", "both")
    assert story.credited(story.f) == "top both@me mid x y z end defined@me"


@every_writer
def test_undoing_a_decision_opens_its_conflict_again(story):
    story.contest()
    bot = story.author("bot")
    decided = bot.decide(*bot.conflicts(story.scope), keep="bob")
    story.me.undo(decided.op)
    assert story.credited(story.f) == "top low@bob mid x y z end"
    assert ["high\n"] in [added for _, in_tree, added in story.only_conflict().contenders if not in_tree]


@pytest.mark.parametrize("way", [CommandLine, Python, Http])
def test_a_watch_reports_a_conflict_that_leaves_the_tree_as_it_is(story):
    late = story.author("cy")
    story.lands("bob", {story.g: MoveTo(story.new)})
    since = story.check.call("latest")
    [conflict] = late.call("land", late.files[story.g].delete(), message="Late").conflicts
    assert story.me.opened(story.scope, since) == [conflict]


@pytest.mark.parametrize("way", [CommandLine, Python, Http])
def test_a_held_change_with_two_contested_files_is_merged_by_hand(story):
    story.lands("bob", {story.f: lines("top low mid x y z end"), story.g: lines("uno two")})
    story.me.land({story.f: lines("top high mid x y z end"), story.g: lines("1 two"), story.new: "fresh\n"})
    conflict = story.only_conflict()
    assert sorted(conflict.paths) == [story.f, story.g]
    story.me.merge_files(conflict, {story.f: lines("top low high mid x y z end"), story.g: lines("both two")})
    assert [story.credited(path) for path in (story.f, story.g, story.new)] == [
        "top low@bob high@me mid x y z end",
        "both@me two",
        "fresh@me",
    ]
