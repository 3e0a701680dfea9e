"""From a new branch through review to a merge, with the same answers and refusals through every interface."""

import itertools

import pytest
from ways_in import CommandLine, Http, Mcp, MoveTo, Page, Python, Refused

NUMBERS = itertools.count()
every_way = pytest.mark.parametrize("way", [CommandLine, Python, Mcp, Http, Page])
every_writer = pytest.mark.parametrize("way", [CommandLine, Python, Mcp, Http])


class Story:
    """A directory of its own, with the files `f` and `g` by `ada`. `me` comes through the interface on trial."""

    def __init__(self, cluster, way, directory):
        self.cluster, self.scope = cluster, f"branches-{next(NUMBERS)}"
        self.f, self.g, self.new, self.branch = (f"{self.scope}/{name}" for name in ("f", "g", "new", "work"))
        self.ada, self.bob = (Python(cluster, cluster.key(name, agent=False)) for name in ("ada", "robin"))
        self.ada.land({self.f: "top\noff\nmid\nx\nend\n", self.g: "one\n"})
        self.me = way(cluster, cluster.key("me"), self.scope, directory)

    def protect(self, *options):
        self.cluster.run("protect", self.scope, *options)

    def change(self, who, old, new):
        who.read(self.f)
        return who.land(
            {self.f: "".join(f"{new if text == old else text}\n" for _, text in who.blame(self.f))}
        )

    def credited(self, who, path):
        return " ".join(text if author == "ada" else f"{text}@{author}" for author, text in who.blame(path))


@pytest.fixture
def story(cluster, way, tmp_path):
    story = Story(cluster, way, tmp_path)
    yield story
    if process := getattr(story.me, "process", None):
        with process:
            process.terminate()


def refusal(call, *args, **options):
    with pytest.raises(Refused) as caught:
        call(*args, **options)
    return "{}: {}".format(*caught.value.args)


@every_writer
def test_work_stays_on_its_branch_follows_main_and_keeps_its_authors(story):
    me, ada, bob = story.me, story.ada, story.bob
    me.switch(story.branch, start=True)
    assert not story.change(me, "off", "on").held
    me.read(story.g)
    assert not me.land({story.new: "fresh\n", story.g: MoveTo(f"{story.scope}/h")}).held
    bob.switch(story.branch)
    story.change(bob, "top", "first")
    story.change(ada, "end", "last")
    assert story.credited(ada, story.f) == "top off mid x last"
    assert story.credited(me, story.f) == "first@robin on@me mid x last"

    me.submit(story.branch)
    assert story.credited(ada, story.f) == "first@robin on@me mid x last"
    assert [story.credited(ada, path) for path in (story.new, f"{story.scope}/h")] == ["fresh@me", "one"]
    assert "has been merged" in refusal(me.submit, story.branch)


@every_writer
def test_a_protected_path_changes_only_by_an_approval_of_the_very_work(story):
    me, ada = story.me, story.ada
    story.protect()
    me.switch(story.branch, start=True)
    story.change(me, "off", "on")
    assert f"ogv approve {story.branch}" in refusal(me.submit, story.branch)
    assert refusal(me.review, story.branch, me.state(story.branch), True).startswith("forbidden")
    ada.review(story.branch, ada.state(story.branch), True)
    story.change(me, "x", "y")
    assert "has changed since ada approved" in refusal(me.submit, story.branch)
    assert refusal(story.change, ada, "mid", "direct").startswith("forbidden")
    ada.review(story.branch, ada.state(story.branch), True)
    me.submit(story.branch)
    assert story.credited(ada, story.f) == "top on@me mid y@me end"


@every_way
def test_a_review_is_of_the_state_that_was_read(story):
    me, bob = story.me, story.bob
    story.protect()
    bob.switch(story.branch, start=True)
    story.change(bob, "off", "on")
    seen = me.state(story.branch)
    story.change(bob, "x", "sly")
    assert "has changed since you saw it" in refusal(me.review, story.branch, seen, True)
    me.review(story.branch, me.state(story.branch), False)
    assert "me has rejected it" in refusal(bob.submit, story.branch)
    me.review(story.branch, me.state(story.branch), True)
    assert story.branch in me.branches()
    me.submit(story.branch)
    assert story.branch not in me.branches()
    assert story.credited(story.ada, story.f) == "top on@robin mid sly@robin end"


@every_writer
def test_a_bad_name_or_a_closed_branch_never_leads_to_main(story):
    me = story.me
    assert refusal(me.switch, "two words", start=True).startswith("malformed")
    me.switch(story.branch, start=True)
    story.change(me, "off", "on")
    assert "is open already" in refusal(story.bob.switch, story.branch, start=True)
    me.read(story.g)
    story.bob.close(story.branch)
    assert "has been closed" in refusal(me.land, {story.g: "late\n"})
    assert "has been closed" in refusal(me.close, story.branch)
    assert [story.credited(story.ada, path) for path in (story.f, story.g)] == ["top off mid x end", "one"]


@pytest.mark.parametrize("way", [Python, Http])
def test_a_test_counts_until_main_changes_what_it_covered(story):
    me, bob = story.me, story.bob
    story.protect("--approvals", "0", "--test", "unit", "--tester", "me")
    for name, old in ((story.branch, "top"), (f"{story.branch}-2", "end")):
        bob.switch(name, start=True)
        story.change(bob, old, old.upper())
        assert f"ogv test {name} --as unit" in refusal(bob.submit, name)
        me.record_test(name, passed=False)
        assert "has failed the test" in refusal(bob.submit, name)
        me.record_test(name, passed=True)
    me.submit(f"{story.branch}-2")
    assert "needs the test" in refusal(me.submit, story.branch)
    me.record_test(story.branch, passed=True)
    me.submit(story.branch)
    assert story.credited(story.ada, story.f) == "TOP@robin off mid x END@robin"


@every_way
def test_a_clash_with_main_is_decided_on_the_branch(story):
    me, bob = story.me, story.bob
    bob.switch(story.branch, start=True)
    story.change(bob, "off", "high")
    story.change(story.ada, "off", "low")
    assert "ogv decide" in refusal(me.submit, story.branch)
    me.switch(story.branch)
    [conflict] = me.conflicts(story.scope)
    assert not me.decide(conflict, keep="robin").held
    assert story.credited(story.ada, story.f) == "top low mid x end"
    me.submit(story.branch)
    assert story.credited(story.ada, story.f) == "top high@robin mid x end"


@every_writer
def test_an_undo_on_a_branch_leaves_main_alone(story):
    me = story.me
    landed = story.change(story.bob, "off", "on")
    me.switch(story.branch, start=True)
    me.undo(story.change(me, "end", "last").op)
    me.undo(landed.op)
    assert story.credited(me, story.f) == "top off mid x end"
    assert story.credited(story.ada, story.f) == "top on@robin mid x end"


@every_writer
def test_a_fix_is_picked_onto_a_release_line_tagged_and_cloned(story, cluster, tmp_path):
    first, second = f"{story.scope}-1.0", f"{story.scope}-1.1"
    cluster.run("tag", first)
    cluster.run("branch", story.branch, "--from", first)
    story.change(story.ada, "top", "feature")
    fix = story.change(story.bob, "x", "fixed")
    assert refusal(story.me.pick, fix.op).startswith("invalid")
    story.me.switch(story.branch)
    story.me.pick(fix.op)
    assert story.credited(story.me, story.f) == "top off mid fixed@robin end"
    assert "release line" in refusal(story.me.submit, story.branch)

    cluster.run("tag", second, "--branch", story.branch)
    cluster.run("clone", cluster.url, tmp_path / "build", "--at", second, "--only", story.scope)
    assert (tmp_path / "build" / story.f).read_text() == "top\noff\nmid\nfixed\nend\n"
    [file] = cluster.json("diff", "--from", first, "--to", second, "--stat")["files"]
    assert (file["path"], file["added"], file["removed"]) == (story.f, 1, 1)
