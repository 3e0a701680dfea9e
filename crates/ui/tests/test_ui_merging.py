"""Merging by hand in the browser: what it starts from, and that nothing typed is lost."""

import pytest
from playwright.sync_api import expect

TYPED = "top\nan hour of merging\nend\n"


@pytest.fixture
def rivals(copy):
    copy("writer", agent=False).land({"f": b"top\nmode=off\nend\n", "g": b"one\n"})
    return copy("low"), copy("high")


@pytest.fixture
def typed(page, rivals):
    """The id of a conflict, for which a merge has been typed."""
    rivals[0].land({"f": b"top\nmode=low\nend\n"})
    [conflict] = rivals[1].land({"f": b"top\nmode=high\nend\n", "g": b"two\n"})["conflicts"]
    page.goto(f"#/conflicts/{conflict}")
    page.get_by_role("button", name="Merge by hand").click()
    page.get_by_label("The merged file").fill(TYPED)
    return conflict


def test_a_typed_merge_outlives_a_link_and_a_reload(page, cluster, scope, typed):
    page.locator("header").get_by_role("link", name="Tags").click()
    expect(page.locator(".contender")).to_have_count(0)
    page.go_back()
    expect(page.get_by_label("The merged file")).to_have_value(TYPED)
    with page.expect_event("dialog") as asked:
        page.once("dialog", lambda dialog: dialog.accept())
        page.reload()
    assert asked.value.type == "beforeunload"
    expect(page.get_by_label("The merged file")).to_have_value(TYPED)
    page.get_by_role("button", name="Record this merge").click()
    expect(page.get_by_role("status")).to_contain_text("Decided in")
    assert cluster.run("cat", f"{scope}/f").decode() == TYPED
    expect(page.locator("textarea, .draft")).to_have_count(0)


def test_a_merge_that_comes_too_late_is_there_to_copy_from(page, cluster, copy, scope, typed):
    copy("late").land({"f": b"top\nmode=eco\nend\n"})
    page.get_by_role("button", name="Record this merge").click()
    expect(page.get_by_role("status")).to_contain_text("Nothing was decided")
    expect(page.get_by_label("Your earlier merge")).to_have_value(TYPED)
    page.get_by_role("button", name="Look again").click()
    page.get_by_role("button", name="Merge by hand").click()
    # Recording the old text now would undo an edit that its author has not seen.
    expect(page.get_by_label("The merged file")).to_have_value("top\nmode=eco\nend\n")
    expect(page.get_by_label("Your earlier merge")).to_have_value(TYPED)
    page.get_by_role("button", name="Discard it").click()
    expect(page.locator(".draft")).to_have_count(0)


def test_a_merge_outlives_its_conflict(page, cluster, scope, typed):
    cluster.run("decide", typed, "--keep", "low")
    page.goto(f"#/history/{scope}")
    expect(page.locator(".op .decision")).to_have_count(1)
    page.locator("header").get_by_role("link", name="Conflicts").click()
    page.locator(".draft").click()
    expect(page.get_by_label("Your earlier merge")).to_have_value(TYPED)


def test_a_decision_that_was_withdrawn_is_listed_as_that(page, copy, scope, typed):
    copy("late").land({"g": None})
    page.get_by_role("button", name="Record this merge").click()
    expect(page.get_by_role("status")).to_contain_text("Nothing was decided")
    page.goto(f"#/history/{scope}")
    expect(page.locator(".op .tag")).to_have_text(["withdrawn"])


@pytest.mark.parametrize("more", [{}, {"g": b"two\n"}], ids=["alone", "with_an_edit"])
def test_a_merge_against_a_held_delete_starts_with_the_file(page, cluster, rivals, scope, more):
    rivals[0].land({"f": b"top\nmode=low\nend\n"})
    [conflict] = rivals[1].land({"f": None, **more})["conflicts"]
    page.goto(f"#/conflicts/{conflict}")
    page.get_by_role("button", name="Merge by hand").click()
    expect(page.get_by_label("The merged file")).to_have_value("top\nmode=low\nend\n")
    page.get_by_role("button", name="Record this merge").click()
    expect(page.get_by_role("status")).to_contain_text("Decided in")
    assert cluster.run("cat", f"{scope}/f") == b"top\nmode=low\nend\n"


def test_two_renames_are_not_offered_for_a_merge(page, rivals, scope):
    for rival, name in zip(rivals, "ab", strict=True):
        rival.json("mv", f"{scope}/f", f"{scope}/{name}")
        landed = rival.land({})
    page.goto(f"#/conflicts/{landed['conflicts'][0]}")
    expect(page.get_by_role("button", name="Merge by hand")).to_be_disabled()
